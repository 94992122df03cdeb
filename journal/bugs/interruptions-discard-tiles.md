# Suspensions and replaced workers kept a job from advancing

**Found by** an independent tester (`suspensions_discard_all_progress`, `k47_churn_stalls_job`, `k48_churn_stalls_fingerprint_1`). The last two were known as K47 and K48.

**How it showed.** A 1 s urgent job every 6 s kept a large job at 0%. With about 10 replacements in a step's duration, a level of 12 features, or the step of fingerprint version 1,
was unfinished after 60 epochs.

**Cause.** Only finished tiles outlasted an epoch, and a tile needs all rows. A step may have one tile of any length.

**Fix.** A stalled step is counted in [slices](../slices.md), whose sums outlast the epoch and enter the checkpoint.

**The same mistake elsewhere.** A checkpoint omitted all finished tiles once their results exceeded a quarter of the credit, so frequent suspensions would stop a step at that point.
A review found that. Steps of freezing had results of about that size: up to 2.6 MB at 512 MiB.
A suspension, or a root after two epochs without progress, now reserves the memory and stores them.

**Tests.** `tests/fault/test_lost_progress.py`, `tests/simulation/slice_test.cc`, `CheckpointTest.KeepsLargeResultsAtASuspensionIfTheirCopiesAreReserved`, and `MutationTest.FindsRepeatedRowsWithoutRoundCheck`.
