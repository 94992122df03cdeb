# Store requests starved the input under a shared limit

**Found by** an independent tester of the core: `store_retries_starve_input`.

**Symptom.** 8 workers shared 12 requests a second for the store and the input. A job on 10 small files was still in its inventory after 626 s.

**Cause.** Such a server serves each client in proportion to its attempts.

- Each store request had [30 retries within 40 ms](s3-throttling.md#a-throttled-store-request-outlasted-the-clients-timeout), so the store
  took nine tenths of the served requests. A read of input that has no success for 30 s fails, and the inventory then starts again.
- Lease renewals, lease listings and scans alone need more than that limit, and never slowed down. This also holds for 0.4.1.
- Over plain HTTP each read of input is [confirmed](corrupt-s3-responses.md): 224 requests here, against 112 in 0.4.1. That stays.

**Fix.** A process has one `RetryBudget` for short backoffs, which only successful requests refill. `ThrottlingMonitor` gives a factor of up to 8
from the recent rejections. It lengthens the other backoffs, the scans' interval, the age of a lease listing, and the lease's own interval, which the key states.

Single runs of the whole job, at a load average of 50 to 120. The first column is the tester's.

| Workers, requests a second | Before | After | 0.4.1 |
|---|---|---|---|
| 8, 12 | No plan in 626 s | 103 s, 4,159 rejected | 89 s, 5,482 rejected |
| 12, 30 | 250 s | 25 s | |
| 4, 20 | 173 s | 26 s | 30 s |

In `test_throttled_job_repeats_no_read_and_keeps_its_store`, the longest store request took 0.76 s before (8 runs) and 0.70 s after (61 runs), and
the store got half as many. It took up to 1.71 s when a request that found the budget empty slept through its backoff, so it now waits for a token.

**Tests.** `test_store_retries_do_not_starve_input_under_shared_limit`, `LengthensBackoffWhileNoStoreRequestSucceeds`.

**Cost.** While the store throttles, and for up to 17 s more, scans are up to 8 times as rare. A lease from that time expires after up to 32 s instead of 8.
