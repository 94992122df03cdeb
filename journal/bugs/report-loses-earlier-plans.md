# The run report lost the epochs before a handover

Found by CI, once: `test_report_keeps_phases_and_plans_when_all_members_are_replaced` got plans of 2 and 1 workers, without the first.
It repeated in 1 of 120 runs under load.

**Cause.** Earlier phases and plans travelled only in an epoch's first round. If the joining worker is the root, it learns the plan from the
announcement, and the history one round trip later. The old member was killed in between. A member that drains and leaves no survivor takes
no part in that round, so its history was always lost. The first guess, that the test's fault came before the first plan, was wrong.

**Fix.** The announcement carries the history, if its sender was a member of that epoch or the previous one.

**Test.** `test_report_keeps_plans_of_member_that_only_announces_the_next_plan`. The test that failed is unchanged.

**Cost.** The history's bytes in each announcement.

**A second cause.** The new test failed once on an overloaded machine. A draining member waited for its successor only as long as for an optional
worker, a twelfth of the failure timeout, and then left without a handover. New workers are now optional only if a member remains. The test
also pauses the successor for 0.7 s.

**A third cause.** The history is lost if every worker that knows it ends before a handover. An independent tester of faults saw that after two SIGTERMs.
It repeated in 5 of 48 runs: in the one examined, the successor exited before the announcement reached it. A kill of a job's only member
always shows it (`test_report_keeps_plans_when_no_member_survives`). The result is not affected.

The saver now reads the plans that its history lacks from the store. Doing that only at the save keeps a partial history from displacing the complete one
of a surviving member. Stored plans have neither a start time nor a phase. Storing those too would add puts to jobs without faults.
