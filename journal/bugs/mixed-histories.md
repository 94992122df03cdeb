# Two histories of one job were combined into a truncated policy

**Found by** an independent tester (`checkpoints_mix_two_histories`, `rejoined_member_mixes_histories`).

**Symptom.** After a worker's pause, a job succeeded with 15 nodes or 1 instead of 837, and with 1 instead of 7. The row count was right, and nothing was logged.
With the other order of the two workers, the job failed with `cannot decode search result`.

**Cause.** The decision of `edge lookup` depends on a worker's cache, so a paused worker and its successor took different steps at one index. Checkpoints, `Sync`,
reports and partial sums identified a step by its index alone. A `freeze` decision was applied to a pass, which took the absence of splits for leaves.

**Fix.** A step is identified by the checksum of the decisions before it, and a decision names its step ([histories.md](../histories.md)).

**Test.** `tests/fault/test_divergent_histories.py`, `DivergentHistoryTest`, `MutationTest.FindsWrongResultWithoutHistoryChecksum`, `DecisionLogTest` and
`RecoveryStoreTest.LoadsTheLongestHistoryWithoutDecisionsOfOthers`.

**Cost.** 10 bytes in each message of a step, 8 in each exchange frame, one checksum of each decision on each member, and one listing when a job resumes.
A job that an earlier release began starts again, as after any upgrade.
