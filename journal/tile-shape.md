# Tile shape and shard state

A tree level is cut into tiles of some features and a batch of nodes. Flow control wants small tiles. But each batch of
nodes is another pass over a column, and each tile recomputes any shard state that the cache cannot hold.

All runs: one worker, 16 threads, a frozen manifest, depth 6 unless stated. Other processes shared the machine (load 20
to 55 on 32 cores), so CPU seconds are more reliable than wall time. Figures are single runs unless a range is given.
Every variant of a job returned the same policy digest.

## First design

Four features, at most 16 sibling pairs, and at most min(2 MiB, credit / 32) bytes. A tile that is too large is split by
feature before it is split by node. That suits wide inputs with ample memory. It was wrong wherever credit is small,
which happens with few columns or little memory: a level then had up to 16 node batches.

## Changes, in order

| Change | Job | Before | After |
|---|---|---|---|
| Tile bytes grow with the worker's rows, batches hold at least 64 pairs, and groups are larger with many shards | 400M x 6, 16 GiB | 10.9 s, 129 CPU s | 4.7 s, 59 CPU s |
| | 2M x 100, depth 14 | 1.15 s, 11.3 CPU s | 0.79 s, 9.0 CPU s |
| | 200M x 3, 1 GiB | 13.6 s, 156 CPU s | 7.8 s, 95 CPU s |
| Keep binners in a fixed reservation | 200M x 3, 1 GiB | 95 CPU s | 79 CPU s |
| Less state: no fingerprint sums for up to 16 columns, no cached lists that one tile uses, input rows on demand | 400M x 6, 16 GiB | 59 CPU s, 14.1 GiB | 48 CPU s, 10.3 GiB |
| | 200M x 3, 1 GiB | 79 CPU s | 82 CPU s |
| A tile may take the whole credit if shard state does not fit | 200M x 3, 1 GiB | 82 CPU s | 60 CPU s |
| A node batch may take half the credit if bins do not fit | 2M x 1,000 Parquet, 300 MiB | 109 s, level 5: 53 s | 60 s, level 5: 5.6 s |
| | 2M x 100, 65,535 bins, 256 MiB | 21.7 s | 7.3 s |

The first row overstates the gain: 2.4 s of it is in the root level, where the earlier run probably paid more for fresh
pages.

## No clear gain

Groups of 8 features instead of 4 halve the passes over the fingerprint sums. With cached bins, 2M x 1,000 took 9.1 to
9.7 CPU s, against 8.8 to 11.6 over six runs with 4. Groups stay at 4, which spreads scoring over more owners.

## Where the fingerprint is summed

1. A step of its own after the root. Rejected before timing: owner state lasts for one step, so level 1 would have
   counted both children.
2. A step after the last level. On 25 machines, rows that had moved to another worker needed all their columns again,
   which took 12 s of a 127 s job.
3. The last tile of the root level, which is what runs now. Jobs with few columns or no tree keep the separate step.

## Next bottleneck

If shard state does not fit, every tile replays all splits from the root: 300 CPU ns a row for 200M x 3, against 120 for
400M x 6 in memory. Spilling one node id for each row would avoid the replay.

## Many treatments

With 64 treatments, selecting rows took 21% of the profile with AVX2: a batch had under 1 MiB, so a level read each column
once for every few nodes. 4M x 100 with a stored manifest, user seconds with AVX2, medians of six runs at the same time on the
same cores:

| Change | Before | After |
|---|---|---|
| Batches of 4, 8 and 16 MiB, as an experiment | 8.7 | 7.6, 7.3, 7.5 |
| A batch may take a sixteenth of the credit, up to 8 MiB | Not timed alone | 8.5, against 10.8 for 0.3.0 |
| The credit grows with the class count, so that such batches fit | 8.5 | 7.8 |

On idle Zen 3 cores the job's wall time is 0.87 and 0.93 of 0.3.0's in two series, and its peak memory 1.39 instead of
1.12 GiB. Depth 14 takes 0.95.
