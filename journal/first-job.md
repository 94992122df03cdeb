# The first job and the start of a job

**Problem.** On 800 one-core machines, new workers' first job took 65.4 s and their second 48.1 s.

## Where the difference was

| Seconds, `loans` on 800 machines | Before the sample | Guess | Pass | Of which `count` and `stolen` | `shard_state` |
|---|---|---|---|---|---|
| First job, 4M rows a worker | 4.5 | 1.8 | 56.4 | 40.8 | 5.2 |
| Second job, the same rows | 0.2 | 1.1 | 43.9 | 35.5 | 0.6 |
| Third job, 5M rows a worker | 0.3 | 1.5 | 56.2 | 40.5 | 4.7 |

We had blamed new pages and connections. But the second job found each shard's fingerprint in the cache, so it built and
exchanged no row sums. A fair second job needs other rows. Twelve local one-thread workers with 5.6M x 2,000 each show the same:
34.9 CPU seconds for the first job, 28.3 for its repetition, and 31.3 for other rows.

| Pages that such a worker faults in, in teams of 5 | MB |
|---|---|
| Row sums | 168 |
| Bins that wait for a pass over the row sums | 110 |
| Each row's node | 82 |
| Received frames, and exported row sums (both partly reused) | 83, 73 |
| Segments, classes | 49, 14 |
| The manifest's edges and bytes | 44, 12 |

A first touch took up to 4.6 ns a byte here.

## Changes

Local figures are from that job on a shared machine, whose speed varied by 15% between runs. So they are counters and shares, not
wall times. The traces are from 25 two-core machines.

| Change | Its own effect |
|---|---|
| Staggering the shards' batches, so that on average 1.5 columns wait instead of 3 | Median peak 675 and 684 MiB before, 638 to 650 after |
| Idle threads prefault 64 bytes a row of the page pool | Up to 360 MB, or 1.65 s a worker at 4.6 ns a byte, if there is that much idle time. Local workers had about 0.4 s |
| Validation overlaps with the manifest's transfer | On 25 machines it takes 0.17 s, of a wait of about 1 s |
| The acceptor checks the job's columns without decoding their edges, and relays the manifest to the root | Not timed on machines. Before, the trace had 0.4 s at the acceptor, and then 0.55 s until the root had read and decoded it again |
| A third fewer stateless tiles, half of which idle threads read during the guess | `shard_state` in the pass: 1.5 s before, 0.7 to 1.0 after. Realistic rows on two threads: 0.99 and 0.46 s |
| The second read of stateless tiles runs in the first half of the pass | Not timed. It cannot be stolen, and one trace had 24 members wait 5 to 8 s for it |
| Each tile of the cutoffs has its own owner | Not timed on machines. On 800, one owner had merged and scored for up to 1.1 s |
| A team's member counts the groups that it merges | Interleaved teams had lost this: 441 to 492 MB sent by each of 12 workers, against 372 and 402 |

## What failed

- Prefaulting with `MADV_POPULATE_WRITE` made the sample 1 s longer. It holds the process's mmap lock for 9 ms a huge page, and other
  threads' `mmap` and `mprotect` calls wait for that lock, which is the likely cause. Writing to the pages has no such delay.
- I expected a wide fan-out in the manifest's relay, but it is 3. A member with 6 children sends 78 MB. A binary tree would halve
  that, but a member could then ask one that has not heard of the job yet, which would read the store.
- Charging the second read in the teams' cost model changed no size for `loans`, and removed the realistic job's teams, which had
  won on 300 machines. It was reverted. Forced teams of 1, 2, 3, 4 and 6 sent 902, 525, 417, 374 and 351 MB, and spent 0, 0.3, 0.7,
  1.0 and 1.9 s on `shard_state`.

## What remains

- Decoding follows the manifest's transfer, and touches 44 MB of heap. Decoding the stream would hide about 0.3 s.
- Frames, segments and classes are on the heap, so about 250 MB are not prefaulted.
- Cutoffs of the root and of the leaves are two steps. One step would save a barrier.
