# A job that waited for a long one blocked the queue

**Found by** a developer's mixed load: 35 jobs beside one of 10^11 rows and depth 20, on three workers of 256 MiB.

**Symptom.** In two of three runs, many jobs stayed queued for minutes, behind one with 60,000 categories of 300 bytes.

**Cause.** Only jobs within an eighth of the cache could pass a queued one, even if that had to wait for the long job's end. Also, a job that had
outgrown its estimate was admitted for [twice its need](overcommitted-states.md), which may have no room although the need has.

**Fix.** A queued job that has no room beside a long job alone is marked as blocked. If all earlier jobs are, a small job passes them with the full
share of small jobs. Its admission clears the marks, so the blocked jobs try again before the next one passes. A job that has outgrown its estimate
is admitted for its need, and for at least a quarter more than before.

**Test.** `test_small_jobs_pass_job_that_waits_for_long_job` in `tests/integration/test_state_growth.py`,
`OneSmallJobPassesForEachAttemptOfJobThatLongJobBlocks` and `PlanBuilderTest`.

**Cost.** After the long job's end, a queued job may wait for one small job. A job with long categories may restart more often while memory is scarce.
The marks are local: a worker that has room for the queued job keeps that room, and only jobs within an eighth of its cache pass there.
