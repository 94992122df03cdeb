# Jobs with amounts or weights exceeded the memory limit

**Found by** an independent tester (`amounts_exceed_memory`).

**Symptom.** 60 million rows x 64 features with an outcome took 1,579 to 1,623 MiB at a limit of 1,024, on 8 threads.

**Cause.** Each thread kept 2 bytes for every column and row of a shard, before it compared them with its budget. Also, nearly every shard yields a partial sum,
so a tile has up to 16, and two for each thread, where the credit counts one.

**Fix.** The shard that ends a partial sum is summed column by column while it is read. That alone gave 1,117 MiB. Tiles with sums are now small enough for all
their copies to fit in a third of the cache. The peak is 970 MiB. A reservation for them was [removed again](sum-reservation-cost.md).

**Test.** `test_sums_of_amounts_are_charged` in `tests/integration/test_uncharged_memory.py`, and `tests/integration/test_random_limits.py`.

**Cost.** If the row state exceeds the cache, more tiles recompute it on workers with several threads.
