# Cold worker-local Parquet

**Problem.** The target is 15 core-ns a cell. 25 machines of 2 cores each held 1.5M x 2,000 rows (12 GB), with a 2 GiB
memory limit against 4 GB of packed bins, and an empty page cache. The job took 34 core-ns a cell.

| Reads | Seconds | Root level: median / slowest worker | Median CPU seconds | One worker's profile in the root level |
|---|---|---|---|---|
| Through the page cache (two runs) | 50.8, 52.0 | 20.3 / 24.3 | 45.3 | 35% to 42% copying from the page cache, 12% to 15% zeroing pages, 10% to 21% idle, 17% our code |
| Direct I/O for uncached ranges (one run) | 54.0 | 12.8 / 24.9 | 30.8 | 65% idle, 16% our code |

Direct I/O removed a third of the CPU time and none of the wall time. Task times ranged from 10.7 to 49.2 s with a median
of 26.1 s, which is 7, 33 and 17 core-ns a cell. The slow workers wait for disks that they share with other virtual
machines, and rows without a replica cannot move to a faster worker.

We kept direct I/O for files of 256 MiB or more, because the cores are then free for other jobs. Its cost is that such a
file never enters the page cache, so a job that freezes in several rounds reads it from disk twice.

Not tried: replicas with balancing. A share of 1.5M rows also pays the
same 1.2 GB of count traffic as one of 6.67M nearly does, but the disks could not hold more.

## Reading ahead

This design, last in commit e3fb1a7, was replaced by [planned reads](read-pipeline.md).

The dataset detects that a shard's columns are read in ascending order, and background threads read the chunks of up to
8 further columns into pool pages with direct I/O, within 1/32 of the cache. Callers give no hint, so freezing benefits
too. Each background read checks the file's version, and a failed one is repeated by its consumer. Two defects appeared
meanwhile. Bins that a job's own state evicted were dropped, to be read and binned again, and now spill. Each retained
histogram made the pool unmap as many free pages, and correcting that saved 0.8 GB of new pages in the job below.

One machine, 2 threads, 1.5M x 1,000, a 1 GiB limit, input evicted from the page cache, builds on other cores:

| Version | Seconds | Root level | Levels 1 to 5 |
|---|---|---|---|
| Synchronous reads | 13.6, 15.3, 15.9 | 5.2, 6.1, 7.3 | 7.7, 8.5, 7.6 |
| Commit 4965697: read-ahead, both corrections, and spilling through the page cache | 8.7, 8.8, 8.2 | 4.1, 4.3, 4.0 | 4.1, 4.0, 3.6 |

## Where spilled bins go

That commit sent spilled bins through the page cache, up to the memory that the limit left unused. With feature screening:

| Spilled bins | Levels 1 to 5 of the job above | 25 machines: job | Their root level |
|---|---|---|---|
| Direct I/O, one column ahead within a tile | 3.7, 4.4, 4.0 | | |
| Direct I/O, all of the tile's columns at once | 3.4, 3.8, 4.1 | | |
| Direct I/O, one tile ahead (chosen) | 3.6, 3.4, 3.1 | 25.2 | 12.0 |
| Page cache (removed in 49ca570) | 2.3, 2.6, 2.7 | 32.1, 31.4 | 19.8, 18.6 |

I expected the page cache to win on the 25 machines too, because their cores had been idle in the root level. With
read-ahead they no longer were, and first touching the page cache's pages took a third of that level. Their later levels
took the same time either way.

## No clear gain

Data that a disk has written is in no CPU cache, so copying a page waits for memory. Batches of 512 rows with a software
prefetch of the next one more than halved that copy, but their overhead left a gain of 1% to 3% of the root level's user
time. Not kept. Merging the reads of adjacent columns was not tried.

## Remaining gap

| Rows a worker | `--memory-limit` | Seconds | Core-ns a cell | Task seconds: fastest / median / slowest |
|---|---|---|---|---|
| 1.5M | 2 GiB | 25.2 | 16.8 | 12.8 / 16.7 / 22.5 |
| 1.5M | 1 GiB | 25.0 | 16.6 | 6.8 / 15.8 / 19.7 |
| 1.5M | 512 MiB | 35.1 | 23.4 | 9.1 / 20.7 / 31.4 |
| 2M | 1 GiB | 37.6, 35.1 | 18.8, 17.5 | 9.4 / 20.4 / 33.3 in the first |

I expected a lower limit to save first touches, and more rows to amortize the 2 s in which the manifest is distributed.
The slowest machine cancelled both. The median worker needs 10 to 11 core-ns a cell, so the rest of the gap needs
replicas, for which these disks had no room.
