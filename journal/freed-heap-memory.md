# Freed heap memory took a worker past its limit

**Found by** a mixed load of jobs on many files, categories and large pages under a hard memory cap.

**Symptom.** Workers of 256 MiB peaked at up to 281 MiB, although their caches and reservations were within the budget.

**Cause.** Small cache entries and file lists return to malloc in pieces, which stay resident. The heap was trimmed only after a
job with a large state, while the cache mapped new pages for the same capacity.

**Fix.** A worker whose resident memory exceeds three quarters of its limit trims the heap, at most every 20 ms. Building the
output, which copies most of the state, first evicts cached data for 1.5 times the state. With 0.75 times, the test's load peaked at
up to 249 MiB while a wide job built its output. It now peaks at 198 to 220 MiB in 18 runs. Evicting whenever the resident memory neared the
limit did not help, because that peak takes 50 ms.

**Test.** `test_mixed_load_stays_within_limits` in `tests/integration/test_pool_memory.py`.

**Cost.** Near the limit, trimming takes up to a sixth of one core, and reused heap pages fault again. Trimming follows
the growth, so it is no reservation: small cache entries can still pin partly free pages.
