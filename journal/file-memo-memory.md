# Remembered file inspections exceeded the memory limit

**Found by** a developer's heap profile (heaptrack) of a mixed load, in which one of three workers had taken 268 MiB under a limit of 256.

**Symptom.** 60 successive inventories of 1,000 files each took a worker to 135 MiB under a limit of 80.

**Cause.** Each `FileMemo` kept up to 100,000 entries whatever the limit. They took 21 MiB of the profile's peak of 112.

**Fix.** A memo keeps one entry for each 64 KiB of the limit, or 8 KiB for content digests, and evicts the oldest. Those inventories now take 48 MiB.

**Test.** `test_files_of_earlier_inventories_do_not_accumulate` in `tests/integration/test_pool_memory.py`.

**Cost.** A repeated job inspects its files again if they exceed that number: 4,096 at 256 MiB.

## Open: a stalled queue

That load has 35 jobs on many files, categories, large pages and many features, beside a job of 10^11 rows and depth 20. In two of three runs,
many of them stayed queued for minutes. In the last, the first queued job had 60,000 categories of 300 bytes. Others finished once it was
cancelled, and all did within 12 s of the long job's cancellation. So one job that has no room beside the long one blocks those behind it.

[Admission for twice a denied size](overcommitted-states.md) probably makes that more frequent. No run preceded that change, and no test shows the
stall yet. Untried: a smaller margin in `build_requeued_plan`, or letting jobs pass one that waits for a long job's end.
