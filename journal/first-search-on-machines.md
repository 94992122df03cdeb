# Where a first search's time goes on 24 machines

**Questions that one machine cannot answer.** Its workers share a disk and a page cache, their memory has been touched before, and their traffic is free.

1. Where do the 58 s of a first search of 48M x 2,000 `local://` cells go, by phase and by symbol, and why is the slowest member last?
2. What does each change gain there, against release 0.6.0 in alternating runs?
3. What does one holder with a disk of 125 MiB/s cost a prepared search?

**Answer.** The first search is 1.15x as fast under `euclidean`, and 1.4x under the default criterion. The target of 2x is missed. One slow disk costs 1.1x to 1.2x instead of 6x.

## Setup

48M x 2,000 realistic rows (seed 31) in 192 `local://` files, a stored inventory, a manifest of 2M generated rows, `--disk-limit 7GiB`, and no histogram reuse. Each of 24 virtual machines has 2 cores and 8 GiB.
A first search has new workers, no blocks and an empty page cache. Times are the client's, with the download of the trace. These machines were faster than those on which release 0.6.0 took 58 s,
and stalled less often. The changes were developed on this seed.

**The limit is 3.6 s:** one pass of decoding and counting 4 billion cells at 1.8 core-ns. It overlaps with reading 12.8 GB, which takes 3.2 s at the median disk's 4.0 GB/s (2.8 to 5.5).

## Before the changes (3bc9e390)

A run of 41.1 s, in seconds from each phase's beginning. Shares end at each step's 90%.

| Phase | Seconds | Half | 90% | Last | Threads: count / merge and score / input wait / peer wait | CPU: worker / its kernel / network and other / host / disk wait / idle |
|---|---|---|---|---|---|---|
| Planning, validation, confounding | 2.1 | | | | | |
| Level 0 | 20.4 | 15.8 | 18.9 | 20.4 | 78% / 0% / 5% / 16% | 35% / 36% / 6% / 2% / 4% / 17% |
| Level 1 | 2.8 | 1.7 | 2.5 | 2.7 | 69% / 2% / 0% / 28% | 42% / 6% / 17% / 7% / 0% / 28% |
| Level 2 | 3.1 | 2.0 | 2.6 | 3.1 | 71% / 3% / 1% / 26% | 38% / 7% / 21% / 10% / 0% / 24% |
| Level 3 | 3.5 | 2.4 | 3.0 | 3.5 | 72% / 5% / 0% / 23% | 34% / 8% / 26% / 12% / 0% / 20% |
| Level 4 | 4.6 | 2.8 | 3.6 | 4.6 | 70% / 7% / 1% / 23% | 30% / 9% / 28% / 13% / 0% / 19% |
| Level 5 | 3.3 | 2.2 | 3.2 | 3.3 | 59% / 10% / 3% / 28% | 29% / 8% / 28% / 12% / 0% / 23% |
| Cutoffs, saving, the client | 1.2 | | | | | |

In level 0, four of the last five members counted for 35 to 40 thread seconds against the median's 29, and the other waited 10 s for its disk. One member's profile had two surprises:

| Cost | Core-seconds | Change |
|---|---|---|
| The first touch of 5.6 GB of pages, in level 0 | 11.9 of 29 | [Blocks stay on disk while faults cost more than reads](first-pass.md) |
| Sending 690 MB in levels 1 to 5, with the tunnel and the host's share | About 8, or as much as counting | [The Rice code for single shards, and a guess after the root](later-levels.md) |

## After them (282e28b0)

Release 0.6.0 and this build alternated, beginning with 0.6.0. Every run is listed, and the digests were equal: `18b37dee` and `08a36512`.

| Search | Leaves | 0.6.0 | This build | Medians |
|---|---|---|---|---|
| The first, `euclidean` | 60 | 36.8, 33.8, 44.5 | 31.2, 32.0, 35.8 | **1.15x** |
| The next one on those workers | 60 | 21.4, 18.8, 20.3 | 23.3, 20.0, 21.0 | **0.97x** |
| The first, default criterion | 11 | 31.5, 34.7, 34.3 | 25.1, 23.7, 25.2 | **1.37x** |

By phase, the median member's level 0 fell from 14.1 to 8.7 s, which is the gain of the blocks on disk and the larger reads. Its levels 1 to 5 rose from 10.8 to 12.3 s: they now read
those blocks and fault in pages, which outweighs a quarter fewer bytes sent. The next search's level 0 takes 5.6 s instead of 3.0, and its other levels 1.8 s less. Under the default criterion,
a guess and one pass take 9.2 s where five passes took 12.0, 12.4 and 11.2.

The `euclidean` run of 32.0 s:

| Phase | Seconds | Half | 90% | Last | Threads: count / merge, score and faults / input wait / peer wait | CPU: worker / its kernel / network and other / host / disk wait / idle |
|---|---|---|---|---|---|---|
| Planning, validation, confounding | 2.0 | | | | | |
| Level 0 | 12.7 | 8.8 | 10.2 | 12.6 | 85% / 5% / 1% / 8% | 60% / 21% / 6% / 2% / 2% / 9% |
| Level 1 | 2.6 | 2.1 | 2.5 | 2.6 | 71% / 11% / 9% / 9% | 45% / 21% / 15% / 2% / 0% / 17% |
| Level 2 | 2.7 | 2.1 | 2.5 | 2.7 | 75% / 12% / 6% / 7% | 47% / 18% / 18% / 5% / 0% / 12% |
| Level 3 | 3.1 | 2.4 | 2.9 | 3.2 | 73% / 15% / 4% / 9% | 43% / 18% / 21% / 8% / 0% / 12% |
| Level 4 | 3.9 | 3.0 | 3.4 | 4.0 | 72% / 15% / 5% / 8% | 40% / 16% / 24% / 9% / 0% / 11% |
| Level 5 | 3.5 | 2.4 | 3.2 | 3.4 | 56% / 11% / 10% / 22% | 33% / 10% / 24% / 7% / 0% / 25% |
| Cutoffs, saving, the client | 1.4 | | | | | |

In the three runs, the last member of level 0 was a slower machine once, and twice one that waited 2.7 and 4.7 thread seconds for its disk.

Two more first searches tested the blocks on disk under faults, with the same digests. One had a worker killed and restarted in level 0, and another paused for 6 s: it took 43.5 s.
The other ran beside a search under the default criterion and one that was cancelled, and took 50.0 s.

## What stands in the way

Half of 0.6.0's 36.8 s is 18.4 s. The median member's own tasks take 21 s, so no handling of the tail can reach that.

| Cost | Measurement |
|---|---|
| Level 0 is CPU-bound | 17 core-seconds, of which [no part exceeds a sixth](first-pass.md#what-stands-in-the-way) |
| `euclidean` needs six passes | Noise decides its deep splits at 48M rows, so [guesses lost on four of five inputs](later-levels.md) |
| Each member sends a table for every column and node | 570 MB at about 11 ns a byte. A row group sends a fifteenth, but forming one takes `prepare`, which needs 84 s |
| A file's only holder sets the time | The slowest member ends level 0 about 4 s after the median, and the other levels 4 s in all. One stalled disk added 13 s in 0.6.0, and would now |

## A slow disk

Prepared blocks, and `--memory-limit 4GiB`, so that much of them comes from the disks. Each release prepared its own blocks, in 87 and 84 s, and then ran its whole row. All digests were equal.

| Build | Healthy | One disk at 125 MiB/s | After its recovery |
|---|---|---|---|
| 0.6.0 | 12.3, 11.7, 11.7 | 71.2, 71.1 | |
| 282e28b0 | 12.5, 12.1, 11.6 | 18.8, **14.1, 14.1, 13.2** | 14.4, 11.8 |

From the second search on, that is 1.09x to 1.17x of the healthy median, against the target of 1.25x. [The design](slow-disks.md) has its limits.

## One machine

12M x 600 on 8 workers x 2 threads at 1 GiB, on 16 of 32 idle vCPUs with input in tmpfs. The commits alternated three times. Each figure is the median of two runs, and all digests were equal.

| Search | Leaves | 0.6.0 | 282e28b0 | Medians |
|---|---|---|---|---|
| Snappy, `euclidean` | 51 | 6.71, 6.67, 6.45 | 7.09, 7.12, 6.58 | 0.94x |
| Snappy, default criterion | 7 | 4.90, 4.60, 5.05 | 5.15, 5.24, 4.99 | 0.95x |
| zstd, `euclidean` | 43 | 12.31, 11.12, 12.48 | 11.01, 12.59, 10.91 | 1.12x |
| zstd, default criterion | 7 | 9.68, 9.68, 9.47 | 8.90, 9.45, 8.51 | 1.09x |

The target of 1.3x is missed. Only the last row's ranges are disjoint, and Snappy may be 5% slower, for which no cause was isolated. None of the changes addresses these jobs' decoding in every level.

Under faults, as ratios to the same turn's job without them. The second turn of both commits had a busy host. The first turn of 0.6.0 measured a pass of twice the usual time, and so had half of the replacements.

| Fault | Target | 0.6.0 | 282e28b0 |
|---|---|---|---|
| One worker replaced 5 times in a pass's duration | 1.6 | 1.03, 2.07, 2.11 | 2.00, 1.93, 1.84 |
| 15 times | 3 | 1.58, timeout, 3.49 | 5.07, 4.91, 4.35 |
| A holder of replicated files is lost | 1.25 | 1.61, 1.36, 1.61 | 1.54, 1.47, 1.46 |
| It is 10 times slower | 1.25 | 1.93, 1.47, 1.90 | 1.83, 1.64, 1.82 |

All four are missed, and none differs clearly from 0.6.0.
