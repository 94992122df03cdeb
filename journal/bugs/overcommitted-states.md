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
`test_concurrent_jobs_with_long_categories_stay_within_limit` in `tests/integration/test_state_growth.py`. Whether the first exceeds
the limit without the fix depends on timing, so `OvercommittedJobTest` checks both orders of growth.

**Cost.** A job that is denied or loses memory restarts from its first step. That includes a long job with long categories, and one
that a worker has joined by overcommitting.

## Blocked reads held the memory for over 10 s

**Found by** a developer, from the limit that the fix above had documented.

| Symptom, at a limit of 512 MiB | Cause | Peak now |
|---|---|---|
| A long job with large categories beside an overcommitted job whose reads block: 524 MiB | Growth went ahead after 10 s | 384 to 393 MiB |
| The same if the reads block during validation | A cited manifest was loaded at the start, but reserved only after validation | 384 to 393 MiB |
| Four jobs with manifests of 87 MB, each cancelled while its reads block: 564 to 578 MiB | A job's admission ended with the job, although a blocked thread kept its state | 378 MiB |
| With those fixed, 529 MiB after the reads returned | The last large manifest stayed cached outside every budget | 384 to 393 MiB |

**Fix.** The state of an ended job counts as revoked. Growth that needs memory which is still held 10 s after its revocation is undone, and
fails as unavailable. So it holds no thread, keeps the job's decisions, and is retried like a failed read. Requests and file lists wait for revoked
memory too. A job reserves twice its cited manifest's stored size before it loads that. An unused large manifest is evicted while the states
exceed 3/8 of the cache. The queued tasks of an ended job are discarded while growth waits, because all compute threads may be the ones that wait.

**What failed.** At first the waiting job filled the states' 7/8, and a job of 1 MiB starved beside it. States and requests of up to a sixteenth of the
cache may now use a further sixteenth.

**Rejected by reasoning.** An unlimited wait takes the compute threads from all jobs. Queuing the long job again loses its steps. Keeping an
ended job's admission would let one cancelled deep tree on a hung mount stop all large jobs.

**Test.** `tests/fault/test_blocked_memory.py`, `OvercommittedJobTest`, `TaskPoolTest.DiscardsOnlyCancelledTasksWhileAllThreadsWait` and
`LruCacheTest.FindsOversizedValueOnlyWhileItIsUnused`.

**Cost.** A job that needs the held memory waits until the read returns, with an epoch about every 6 s, unless other workers take its rows. Beside
large states, a job decodes a large manifest again that an earlier job had cited.
