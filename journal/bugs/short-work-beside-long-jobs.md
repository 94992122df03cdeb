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

**Test.** `tests/integration/test_state_growth.py`, and `MemoryBudgetTest.OvercommitsOnlyUnusedMemoryOfLongJobsForShortWork`.

**Cost.** The long job's growth did not wait, so the worker could exceed its limit. [A later fix](overcommitted-states.md) ended that.

## Many categorical columns beside a wide job

**Symptom.** After that fix, the job with 40 categorical columns still waited beside a job of 2,000 features, because 15 MiB for each
column did not fit beside that job's bin edges. A cited manifest did not lower the estimate.

**Fix.** If the full estimate has no room beside a long job, a small job is admitted provisionally, for 256 categories in each column.
`JobCache::reserve_state` enforces that size. A member that is denied more reports it in its poll reply, and the proposer stores a
suspended plan with twice the denied size. All members then free the job's memory, and it is queued again. It loads no checkpoints,
because a queued job would hold their categories without a reservation. An optional worker that joins a running job gives no provisional
admission. Members now also reserve the categories of a decision before they copy them.

**Rejected by reasoning.** A bound from the file sizes is loose for CSV and for compressed pages. Counting categories before
admission fails for `local://` files. Waiting for memory inside a running job can deadlock.

**Test.** In `test_state_growth.py`: `test_small_categorical_job_passes_wide_long_job`, the last case of `test_small_categorical_job_passes_long_job`,
`test_job_that_exceeds_provisional_admission_is_admitted_again` and `test_jobs_whose_categories_do_not_fit_beside_long_job_wait_within_limit`
(a peak of 352 to 388 MiB at a limit of 512). Also `AdmissionTicketTest.LimitsTheStateOfAProvisionalAdmissionAndGivesNoneToARunningJob`.

**Cost.** Three protocol fields. A provisionally admitted job restarts once for each doubling of its state, at two epochs each. It would
otherwise have stayed queued. It still waits if twice its need has no room.
