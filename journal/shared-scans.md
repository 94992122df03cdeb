# Shared scans

**Problem.** Concurrent searches of the same rows shared nothing, and with little memory they were far slower than in turn.

All runs used realistic 3M x 600 on 2 workers with 2 threads and 1 GiB each, so a worker had the 1.5M rows of the local size. Its blocks take 2.4 GB, and
the input 5.6 GB. The machine and its disk were busy with other work, and **each figure is one run**, so trust the bytes more than the seconds. Prepared runs
forced direct I/O, as for blocks that exceed the page cache. The runs of three and four jobs without a manifest or under "What failed" had 1.5 GiB. Policies were equal in all runs of a row. `bench/shared_scans.py` repeats such runs.

| 8 prepared searches with different root splits | Seconds | CPU seconds | Disk GB | Input GB |
|---|---|---|---|---|
| Release 0.5.0, with cached bins | 77 | 168 | | 12.3 |
| Blocks, before this change | 85 | 189 | 151 | 5.6 |
| Shared scans and kept histograms, with the old admission | 21.4 | 69 | 37 | 2.5 |
| The new admission, which runs four at a time | 19.1, 16.7 | 51, 48 | 26, 26 | 0.04 |
| The same program without shared scans | 53 | 106 | 57 | 78 |
| One of them alone, times 8 | 29 | 54 | 66 | 0 |

Four jobs now read the disk once in each pass. Without shared scans they waited for the disk, and each then decoded the input again.

| Unprepared | Input GB: one search | Several |
|---|---|---|
| 8 root splits | 5.7 | 6.0 |
| 3 variants without a manifest | 5.6 | 5.6, and 16.9 if each freezes |
| 4 filters, a quarter of the files, not in the page cache | 1.44 | 1.51 |
| The same with guesses, submitted 0.4 s apart | 2.26 | 2.75 |
| 4 filters with `--disk-limit 0` | 21.5 | 34.4 |

The last row misses 1.3x. The jobs read the input once in each of six passes, but their state leaves no memory for the blocks that one job keeps.

## Why the jobs stay separate

| Option | Why not |
|---|---|
| One plan for several jobs | A late job cannot join, and each refusal, cancellation and checkpoint would need rules for the others. Counting several trees in one loop saves only the unpacking |
| A late job starts at the others' position, and wraps around | Tiles start in one global order, which keeps mergers free of deadlock, so all members would have to agree on the position. Catching up reads as many blocks |
| A barrier at each column | A slow job would delay the others. The order applies only to ready tasks, so it needs no timer |

The thread's time is charged to the job that gave it away. Otherwise the leader, whose tasks also load, would lose its share, and each change of leader discards its read-ahead.

## What failed

- **I expected disk reads to be the main loss.** It was eviction. Reservations left little of the cache, and a block of one job evicted the row state of another, which read its labels again.
  Objects now go last, and admission leaves half of the cache free.
- **Ordering only the tasks that read blocks.** A job whose next task was a helper of a parallel loop, or part of a short step, was no candidate, and the oldest job ran a whole pass alone.
  Four jobs read 19 to 25 GB, against 12 for five passes. Now every task of the scan's jobs has a position in the order.
- **One order of columns for all passes,** so that first and later passes could share. One search took 1.4 to 2.0 s instead of 1.35 to 1.5, so later passes keep their spread order,
  and wait for first passes. That order depended on the number of tiles, and now depends only on the columns.
- **Stealing.** A job whose worker was busy with the others looked idle, and stole tasks whose blocks it had to build. Four unprepared jobs read 10 to 11 GB, and 8.7 GB once such members stopped stealing.
- **Evicting one block for each new one.** The search passes all retained blocks, and took 4% of the CPU time. Freeing 1/64 of the cache at once takes 0.9%.

## Left

- Eight mixed variants from the page cache took 1.1 to 1.8 s each, and one alone 1.7 s (6.1 s in release 0.5.0, whose eight were not timed). They count 30% fewer cells, but sharing a read gains little there, and four jobs leave little memory for parents' histograms.
- Label, treatment and filter columns are read once for each distinct filter and label. Jobs that freeze with different filters have different edges, and share nothing.
- The loader of S3 blocks shares through the same order and claims, which was not measured.
