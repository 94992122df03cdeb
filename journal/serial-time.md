# The serial time of a run

**Problem.** Realistic 2M x 1,000 Parquet rows to a policy took about 1.4 s on 16 cores. A profile in windows of 4 ms showed
0.4 s in which one or two cores worked. Every `run` also took 20 ms longer than in 0.2.0.

Figures are from a shared machine, with files in memory and a store that already held the manifest. Single runs took up to
twice as long when the host had to supply pages, so most gains are given for their phase. No policy changed.

| Change | Its own gain |
|---|---|
| Closing the HTTP acceptor no longer counts as a failed accept, which slept 20 ms | 58,168-row CSV: 163 to 144 ms |
| 8 MiB of padding for malloc arenas, if `--memory-limit` is at least 4 GiB. They grew by one `mprotect` a page | 1.51 and 1.46 to 1.34 and 1.38 s. Inventory 30 to 18 ms, validation 18 to 12, freezing 714 to 649. It costs 9 MiB |
| Encoding the manifest's columns in parallel, into a reserved buffer | Saving: 39 and 45 to 19 and 14 ms |
| Idle threads build the segments of a step with one column | Cutoffs: 26 to 35 ms before, 14 to 18 after. None for leaf cutoffs on 4M x 100 |
| Hashing the row sums in parallel | 8 ms to under 4, in one profile |
| Freeing the cache with parallel `madvise` calls | Exit: 81 to 69 ms, including the effect of the padding |
| Moving a decision into the history | One copy of the decision. Not timed |
| Probing for S3 table markers during the listing | Inventory behind 30 ms of latency: 250 to 214 ms |

| Median and range of alternating runs, seconds | Before | After | 0.2.0 |
|---|---|---|---|
| 2M x 1,000, 7 runs | 1.39 (1.36 to 2.52) | 1.26 (1.19 to 1.34) | |
| Mixed types, 2M x 400, 3 runs | 1.04 (0.94 to 1.39) | 0.84 (0.82 to 0.85) | |
| 58,168-row CSV, 41 runs | 0.149 (0.116 to 0.182) | 0.127 (0.087 to 0.152) | 0.121 (0.093 to 0.154) |

## What failed

- Threads seemed idle in every second window of freezing, and I suspected the credit window. The gaps appear only while
  first touches of pages are slow. Otherwise all 16 cores are busy.
- Huge pages for the heap (`glibc.malloc.hugetlb=1`) cut 35 ms from the exit, but added more to the inventory and the save.
- Levels 3 to 5 of a balanced tree on 4M x 100 take 99 ms, against 72 in 0.2.0. Their counters approach or exceed the size of
  the L2 cache, but prefetching them 64 rows ahead gave 109 ms.

## What remains

Of 1.26 s, freezing takes 0.645, the tree 0.405, and the inventory, validation, cutoffs and the save 0.013 or 0.014 each.
The dynamic loader takes about 0.06 s ([process start](process-start.md)), and the kernel 0.04 s to end the worker.

| Share of the CPU time | |
|---|---|
| 16.6% | Counting and selecting values for the quantiles |
| 12.7% | Incrementing the tree's counters |
| 9.4% | Copying from the page cache and between buffers |
| 7.8% | Clearing new pages |
| 7.7% | Binning |
| 5.0% | Snappy |
