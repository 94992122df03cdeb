# 1,008 workers on 24 machines never finished

**Found by** an independent tester.

**Symptom.** Without a fault, a job had over 50 epochs in 19 minutes. Healthy members "did not answer", "paused often" or were "slow".

**Cause.** Each of 42 members of a two-core machine opened four TLS connections to each of 62 peers at once. That delayed heartbeats by seconds. A poll then gave each suspect 0.35 s,
one long pause counted as many, and a member's share of a busy core counted as its speed. The default plan took every worker.

**Fix.** Plans know each host's cores. They bound its members and links, and timeouts allow for the wait for a core. See [overload.md](../overload.md).

**Test.** `OverloadTest` and `test_default_plan_counts_cores_and_replaces_paused_member`.

**Cost.** With 21 members for each core, a paused one is replaced after 10 s. The earlier timeouts added up to about 5.
