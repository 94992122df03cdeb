# A store that rejected most requests slowed a small job 30 to 70 times

**Found by** an independent tester (K59, `k59_random_store_rejections`).

**Cause.** A successful store request allowed one retry with a short backoff, so the budget was empty above 50% rejections. That [protects throttled input](store-retries-starve-input.md), but it applied without any.

**Fix.** A success allows ten, unless S3 has throttled the process's input within a minute.

**Tests.** `test_small_job_ends_while_store_rejects_most_requests`, and `test_store_retries_do_not_starve_input_under_shared_limit` for the opposite case.
