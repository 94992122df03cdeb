# Concurrent searches waited for each other

**Found by** an independent tester: `counting_claims_deadlock`.

**Symptom.** Three searches with nested features, on one or two workers, finished no tile for 170 s while their `activity_count` grew.

**Cause.** A claim was ready or not by one worker's opinion, although its job waited if any member said so. Each lookup counted as activity.

**Fix.** [One order](../order-of-waits.md) that depends only on the root's decisions. An idle wait is no activity, and `status` names it.
A job also waits only for a claim with all of a tile's missing columns, instead of the first, which the tester had listed as a lead.

**Test.** `test_searches_on_different_workers_do_not_wait_for_each_other_in_a_cycle`, `ResultCacheTest.NeverLetsAllJobsWaitWhicheverWorkersRunThem` and
`ReportsProgressOfAWaitOnlyAfterATaskOfTheAwaitedJob`.

**Cost.** A job that arrives in the one round between another's last wait and its first task may count the same histograms.
