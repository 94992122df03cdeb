# The grid on real machines

**Questions that one machine cannot answer.** Its workers share one disk, one page cache and one clock speed, and their traffic is free.

1. On 25 two-core machines of uneven speed, each with 2.5M x 2,000 rows in its own files: what do the first search, `prepare` and later
   searches cost against release 0.5.0, and is the grid faster than placement by rows?
2. Which phase exceeds its budget: start 1.5 s, sample and guess 3 s, cutoffs and saving 1 s?

**Answer.** A prepared search is 1.6x to 1.8x faster than a later search of release 0.5.0, not 5x, and 1.2x to 1.6x faster than one by rows.
It moves no block, and each worker sends about 50 MB.
Counting and the slowest machine now take nearly all of its time.

## Setup

62.5M x 2,000 realistic rows in `local://` Parquet, 8 treatments, depth 6. Each virtual machine has 2 AMD EPYC threads (Zen 5), 8 GiB, and a disk of 2.4 to 3.4 GB/s with
room for 7.5 or 8.5 GiB of blocks, of which one copy needs 6.3. Traffic passes through tunnels that cost 2 to 3 core-ns a byte, and a new page costs about 5 ns a byte.
Machines differ by up to 2x, and the slowest one changes within minutes, so differences below 15% are noise. The store is one MinIO server.

Times are single runs of the report's `total_seconds`. The client sees 1.5 to 2.8 s more, mostly while the store saves the outcome. All digests of a job were equal.

## Results

| Seconds | 0.5.0 | Prepared, in the grid | By rows, without `prepare` |
|---|---|---|---|
| `prepare` | | 167, of which second copies took about 30. Repeated: 6 | |
| Default criterion | 63 (first search) | 24.2 (first), 22.1, 22.3 | 75.2 (first search), 26.8 |
| `euclidean` | 38 (bins cached) | 23.7, or 26.7 without a guess | 34.8 |
| A new filter | 49 | 28.0, and 25.5 when repeated | 44.2 |

By rows, a worker sends about 800 MB. Those runs also guessed. That made the first search slower than the 57.5 s of six passes, although the median members' times
were equal (35 s). So jobs by rows keep the limit of 2^26 rows, and that final rule did not run on these machines. Their build was some commits newer than the grid's.
`prepare` repays its time after 10 to 40 searches.

| Phase of the default job that took 22.1 s | Seconds | Median member's tasks | Budget |
|---|---|---|---|
| Start, validation and confounding | 1.0 | 0.0 | 1.5 |
| Sample and five levels of the guess | 4.2 | 2.7 | 3 |
| The pass by the guess's leaves | 10.7 (7.6 to 11.4 in all six prepared jobs that guess) | 4.8 | 4 |
| A second guess, and the pass that repairs level 4 | 4.6 | 3.4 | None |
| Cutoffs, on one holder for each score, and building the policy | 1.3 | 0.0 | 1 |

A guessed pass costs about 1.7 core-ns a cell, against a budget of 0.8. Half of it is increments: the live counters of 32 leaves take 256 KiB, and the L1 cache has 32.
The slowest member needs up to 2.3x the median's time for that pass, and mostly 1.4x for a single level. Second holders can take only a fifth of its work.
With median members alone, the job would take about 13 s. At this size no guess decided level 4, so every job took two or three passes.

## What was wrong, in order

| Attempt | Default job, seconds | Cause and change |
|---|---|---|
| By rows, first search, six passes | 57.5 | |
| `prepare` after that search had filled the disks | Over 300 | 37% of the blocks stayed unstored, and every pass fetched them: [little room](block-room.md) |
| A clean `prepare` (108 s) | 56. Then over 80 with a guess | Thieves without blocks fetched up to 2.2 GB from one member, and evicted their own. A search now fetches none |
| No fetches, and less trimming | 26.6. The run before it was cancelled at 35 | A full cache exceeds 3/4 of the memory limit, so the heap was trimmed every 20 ms. The two changes were not timed apart |
| With a guess | 19.3 (`euclidean`: 24.5) | Jobs in a grid now guess from 50M rows instead of 2^26. Only this input was measured |
| Second copies of 19% of the blocks | 21.9 (`euclidean`: 26.6) | One machine ran at half speed by then. It read 19% fewer blocks than the mean, so I kept them, although no run shows a shorter job. They may now use 95% of the room instead of 80% |
| A new filter | 39.1 | Anchors arrived one shard at a time. They now share the window of the other row state, and the first pass's mean `input_wait` fell from 1.9 to 0.6 s. The slow run also had two more epochs |
| The first search after a restart and a `prepare` that bypassed the memory cache | 45.1 | It faulted in the cache. `prepare` now fills that again. The search after a mere restart still pays for it |

## What failed

- **Keeping no blocks in memory while page faults are slow.** I timed the faults, and expected the disks to feed a pass at little cost. The job took 47.2 and 43.1 s. A direct
  read costs the host about 1.2 core-ns a byte here, as much as counting the cell, so a new page is repaid after about four reads. Removed.
- **Selecting the cached blocks by a hash**, so that the disk works throughout a pass and not only at its end. The mean `input_wait` of the two passes was 0.22 and 0.39 s, against 0.23 and 0.39. Removed.
- **Treating the shuffle as bound by latency**, because its threads spent 80 of 105 s in `input_wait`. The machine that I profiled was 7% idle, and lost 56% of its time to its host.
  A second clean `prepare` was unfinished after 160 s, when I restarted the workers by mistake. It resumed, and stored every block.

## Not tried

- Counting a treatment's rows in several sweeps, each with the tables that fit in the L1 cache.
- A full second copy, for which these disks have no room.
- Sending the column sums to second holders. Without them a repeated filter still sent 2 GB of anchors in all, probably to thieves.
