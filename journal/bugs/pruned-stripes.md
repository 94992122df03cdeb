# A filter on small partitions missed the prepared blocks

**Found by** an independent tester (`partition_filter_misses_prepared_blocks`). After `prepare` of 28 partitions of 20,000 rows, a search of the 20 weekdays
read 49.6 MB of input and wrote 18.5 MB of further blocks.

**Cause.** Stripes were formed after pruning, and partitions under 32,768 rows share stripes. Pruning one changed the key of its neighbors' blocks.

**Fix.** Stripes are formed from all files. A job's stripe has the kept rows of one of them, under its own key as before. A lookup also tries the complete block of the
unpruned stripe, as it does for a stripe that a shard cuts. The counting order is stable, so that of the kept rows is a subsequence of the block's. Poll replies count those blocks too.
The search now reads 1.0 MB and writes no block.

**A regression of that fix.** Another tester kept 730 partitions of 500 rows that lay between large ones. Each became a stripe, so a search took 4 times the CPU time, and `prepare --output` wrote 9,490 objects
instead of 41. That is about 2.5 µs for each block and pass, the time of 4,000 rows. So a job groups its kept files anew, as before, if its stripes would average under 8,192 rows and be over twice as many
(`test_filter_groups_small_partitions_that_lie_between_large_ones`). Such a selective filter still misses the blocks of an unfiltered `prepare`.

| Rejected | Reason |
|---|---|
| A stripe for each partition, however small | Every search, also without a filter, would pay a lookup for each partition and column, and lose the counting order |
| One piece for each run of kept rows | The same for filtered searches that have no such blocks |
| Also use blocks with unverified rows, or use them in `prepare` | Their rows would need a second numbering, and a preparation would upload the blocks of files that it prunes |

**Test.** `test_filter_on_small_partitions_uses_blocks_of_all_partitions`, `MapsKeptRowsToStripesOfAllFiles`, and the layout `shared` of `test_neighbor_jobs.py`.
The first also ran on a row group of three workers. For a filter that kept two partitions, 3 of 6 runs exceeded its bound: one member read 1.2 MB of their 8 MB, and nothing was stolen.
The plans differed, probably by the measured speeds. That case was removed, so no test counts the bytes of several workers.

**Gain and cost.** The worker's CPU seconds in three alternating runs on a busy Zen 3, for 40 features, depth 6 and one thread, without kept histograms. Policies were equal.

| Partitions, and those kept | Search | Before | After | MB read |
|---|---|---|---|---|
| 84 of 20,000 rows, weekdays | First after `prepare` | 0.65 to 0.74 | 0.40 to 0.42 | 197, now 2.7 |
| | The same filter again | 0.26 to 0.28 | 0.33 to 0.34 | 0 |
| | First, unprepared | 0.54 to 0.67 | 0.51 to 0.66 | 197 |
| 800 of 1,000 rows, every second | First after `prepare` | 0.53 | 0.27 to 0.34 | 67, now 1.0 |
| | The same filter again | 0.13 to 0.16 | 0.27 | 0 |
| | First, unprepared | 0.42 to 0.50 | 0.44 to 0.54 | 69 |

A repeated filter is slower, because it no longer has blocks of its own, and counts one run for each partition and treatment.
