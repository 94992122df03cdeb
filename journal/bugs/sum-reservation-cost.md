# The memory bound of sums multiplied their CPU time

**Found by** an independent tester (`sum_slowdown`), as a regression of [the bound](sum-scratch-memory.md).

**Symptom.** Jobs with amounts whose row state is about as large as the cache took 2 to 5 times the CPU time, far below their memory limit.

**Cause.** Each pass reserved up to a quarter of the cache for all possible partial sums, and 32 bytes for each row of its threads' shards. Most of that was never
allocated, but it displaced row state and blocks. Smaller tiles added passes. With 8 million rows x 8 features at depth 7, 512 MiB and 2 threads, the job took 8.7
CPU-seconds with only the reservation, 3.3 with only the smaller tiles, and 3.2 with neither.

**Fix.** The reservation is gone: the resident memory monitor evicts for the copies that exist. Their count follows the thread count, and they may take a third of the cache.

| Peak in MiB: rows x features, limit, threads | A quarter, reserved | A quarter | A third | Half |
|---|---|---|---|---|
| 12M x 64, 256, 2 | 235 | 233 | 232 | 240 |
| 60M x 64, 1,024, 8 | 945 | | 970 | 991 |

| CPU-seconds on 2 threads: rows x features, depth, limit | Without the bound | With the reservation | Now |
|---|---|---|---|
| 3M x 12, 8, 256 | 4.8 | 21.6 to 27.3 | 5.0 |
| 3M x 24, 8, 256 | 7.3 | 38.6 | 8.8 |
| 8M x 8, 7, 512 | 3.9 | 7.5 to 8.8 | 3.5 |

These are one or two runs each, on an overloaded machine.

**Test.** `test_sums_of_amounts_leave_the_cache_to_row_state_and_blocks` in `tests/integration/test_uncharged_memory.py`.
