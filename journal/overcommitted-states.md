# Concurrent jobs grew into the same memory

**Found by** a developer's reading of the admission code, and then reproduced.

| Symptom | Cause |
|---|---|
| Small jobs beside a long one, all with 180,000 categories of 300 bytes, took a worker to 635 MiB under a limit of 512 | They were admitted to memory that the long job had reserved but did not use yet. Nothing checked either side's later growth |
| Six jobs with 60,000 such categories took 311 MiB under a limit of 256, without a long job | Admission assumes 40 bytes for a category, and each job's growth was compared only with the whole cache |

**Fix.** An admission guarantees a size of state: none if it overcommits the pools. The cache sums the actual states. If they would
exceed 7/8 of it, growth beyond a guarantee is denied, and the job is queued again like a [provisionally admitted one](short-work-beside-long-jobs.md).
If its need exceeded its estimate, it is then [admitted for that need](queue-blocked-by-long-job.md). Guaranteed growth instead has the overcommitted jobs
queued again, and waits until they and overcommitted requests have freed their memory. The two loads now peak at 393 and 141 MiB.

**Test.** `test_overcommitted_jobs_stay_within_limit_beside_long_job_with_large_state` and
`test_concurrent_jobs_with_long_categories_stay_within_limit` in `tests/integration/test_memory_overcommit.py`. Whether the first exceeds
the limit without the fix depends on timing, so `OvercommittedJobTest` checks both orders of growth.

**Cost.** A job that is denied or loses memory restarts from its first step. That includes a long job with long categories, and one
that a worker has joined by overcommitting. Growth waits at most 10 s, because a blocked read or a slow client can hold memory
indefinitely. After that, the worker can still exceed its limit.
