# Pessimistic reservations made short work wait for a long job's end

**Found by** an independent tester of the memory fixes (`small_categorical_job_never_starts`, `small_job_on_many_files_never_starts`,
`categorical_manifest_unavailable`). All three ran in 0.4.1.

**Symptom.** Beside a job of hours, a 0.1 s job with 40 categorical features of 4 values stayed queued at 1 GiB. So did a job
on 3,000 files at 256 MiB, and a manifest of 1.5 MB got 503.

**Cause.** Admission charges the largest possible state, so a deep tree fills the shared pool while it uses almost none of it.
The small pool takes only small charges, and the new charges for categories, file lists and manifest columns exceeded that.

**Fix.** Beside a job of at least 2^28 cells, small jobs, file lists and requests may overcommit the shared pool. They must fit beside
what is actually reserved, and beside all charges except the long jobs' bounds for categories and tree nodes. The two manifest routes
that write no edges as JSON reserve less, because categories are now hashed without a JSON array.

**Test.** `tests/integration/test_memory_overcommit.py`, and `MemoryBudgetTest.OvercommitsOnlyUnusedMemoryOfLongJobsForShortWork`.

**Cost.** The long job's growth does not wait. If it reaches its bound while overcommitted work really uses its own, the worker can
exceed its limit until that work ends. A job with many categorical columns still waits if 15 MiB for each do not fit beside the
long job's bin edges and actual reservations (`test_small_categorical_job_passes_wide_long_job`, an expected failure).
