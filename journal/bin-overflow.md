# Bins that do not fit in memory

A worker with 6.67M x 2,000 cells and 7 GiB holds about a third of its bins. The others are needed again at every level.
All runs used one worker on a machine that other processes shared (load 25 to 55 on 32 cores).

## Generated input: regenerate or spill

Synthetic rows can be generated in any order, so a level regenerates and bins only the rows that it counts. A spilled
column is read whole. 6.67M x 200, 2 threads, 1,200 MiB, three alternating runs:

| | Wall time | CPU time |
|---|---|---|
| Regenerate | 3.5, 4.0, 4.6 s | 6.6, 7.6, 8.6 s |
| Spill | 7.1, 7.4, 7.8 s | 9.1, 9.2, 10.4 s |

Spilling was expected to save CPU time at least. Here it saved neither, so regeneration is the default. The job
parameter `{"spill_generated_bins": true}` selects spilling, for machines with slower cores and faster disks.

## Files: spill or decode again

2M x 1,000 Parquet in memory-backed storage, 300 MiB, one run each, before the last change of tile-shape.md: spilling
took 109 s and 213 CPU s, and decoding again (`--disk-limit 0`) 79 s and 400 CPU s. The disk read about 0.5 GB/s. Files
spill, because real input is not in memory and is more than twice as large as its bins.

## Prefetching row offsets

Generation took 19 to 24% of the job, far more than its arithmetic explains. It reads a 4-byte row offset for each value,
in bursts between which the binner runs. Prefetching the next batch's offsets during binning brought it to 8 to 9%, and
added about 3% to the calling loop. CPU seconds in three alternating pairs of the 200-feature job: 9.9 to 7.2, 7.4 to
6.5, and 10.0 to 9.3. Much of the first pair's difference is page faults.

## Filling the cache does not pay in a cold job

The first touch of a page is slow on these virtual machines: clearing pages took 13% of the full 2,000-feature job. One
run each, with equal digests:

| `--memory-limit` | Root level | Levels 1 to 5 | CPU time |
|---|---|---|---|
| 7 GiB | 23.8 s | 32.5 s | 114 s |
| 2 GiB | 12.8 s | 39.4 s | 106 s |

So cached generated bins mainly serve later jobs. They enter the cache only when all rows are needed anyway, as at the
root. Deeper levels at first refilled any freed memory, generating whole columns to count under half of their rows. That
change was not timed by itself.

Generated bins are now cached only if all of the worker's are expected to fit. On 6.67M x 400 with 900 MiB, in one
simultaneous pair of runs, system time fell from 3.4 to 1.3 s, user time rose from 15.4 to 16.2 s, and the root level fell
from 5.8 to 2.7 s. The cost is that a repeated job on such a worker finds no bins.

## Smaller batches

Batches of 4,096 values competed with the binner's table for the L1 cache, and each looked its column up by name. A
`BinGenerator` now resolves the column once and works in batches of 512, and the generator prefetches the offsets itself.
This was not timed apart from the second design of binning.md.

We did not stream generated bins into the counters. Counting took 17,500 profile samples in one of eight concurrent workers
and 17,900 in a worker alone, so it does not wait for the buffer between them.

## One rule for all input

Selective generation and `spill_generated_bins` were removed after 26346e0, because no file could use them. A worker now
caches bins if they fit in a quarter of the cache, or if the input's stored bytes are at least an eighth of theirs. Otherwise, and for
whatever exceeds the disk, it reads the input again and bins only the counted rows.

With the whole cache as the limit, a guessed job whose 5 GB of bins just fitted spent 51% of its time in new pages.

Realistic 48M x 120 Parquet in memory-backed storage, 2 threads, 3 GiB, one run each on a busy machine:

| | Wall time | CPU time | A level below the root |
|---|---|---|---|
| Spill | 27.8 s | 39 s | 2.8 to 3.2 s |
| Read again (`--disk-limit 0`) | 54.2 s | 64 s | 5.8 to 9.7 s |

## Level by level on 25 machines

Realistic 1.5M x 2,000 on each, in 1 GiB, takes 35 s. I suspected the sparse tables of deep levels. The run reports show 30 of 70
core-seconds in use, and 0.04 to 0.3 s of scoring a level. Counting takes 2.1 s on average and 3.1 s on the slowest member even at level 1, in which
a member reads about 3.5 GB of spilled bins. So only fewer passes can give a large gain.

## Keeping the disk busy

The first pass leaves its first columns in memory, so I expected the disk to idle while a level counts those. Commit 3fe034c
spread them among the spilled ones. On 24M x 60 with reads limited to 1.2 GB/s, levels 1 to 5 took 6.5 s before and 6.6 s
after with 1,200 MiB, and 4.6 and 4.5 s with 1,700 MiB (medians of three). Both orders ran near the disk's limit, so it was
reverted. Deeper read-ahead and fewer spilled bytes were not tried: on Zen 3, the 48M x 120 job now keeps its two cores 75%
to 90% busy.
