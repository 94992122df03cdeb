# Teams

**Problem.** Half of a full-size pass was tables: 2.1M counters for each worker and feature, encoded, sent and merged. The pass
also exceeded its median tasks by 12 s, because a machine's speed changes 2x within seconds.

## Design

g members share their rows, and one of them counts each tile over all of their shards. The sum goes straight to the merger of their
grid row, which waits for the rows of that grid row instead of for senders. [Stealing](task-stealing.md) is then the same mechanism.

| Choice | Reason |
|---|---|
| Tiles are dealt out by group, and an idle or leading teammate steals | A leader that hands out tiles needs messages for each tile, and is a single slow point. A fixed deal lets reads be planned, and finds cached bins again |
| A member that counts nothing sends nothing | Empty sums and their credits would make up (g - 1)/g of the messages |
| Teams are fixed sets of slots | A lost member changes no other team. They [interleave](membership-within-a-step.md#rolling-restarts-of-teams), because neighbors restart together |
| The shard's member requests its row sums, within its credit window | Pushed sums would arrive all at once: 160 MB at g = 4. |
| One cost model chooses g for files and generated rows | Tables fall as 1/g, routing and row sums grow as g - 1, and reading the input dilutes the gain. Cached bins belong to one member's rows, so they force g = 1 |

## 25 two-core machines

6.67M x 2,000 a worker, one run each. `loans` took 46.6 s without teams, 32.1 s with the size that the model chose, and 32.9 s with g = 8.

In the realistic pass, all members stopped counting within 0.5 s of each other, at 25 s. The exchange of row sums then took 3.3 s: about 1.4 s
among teammates, and the rest for the sums of a few thieves, each of which came last and over one connection. A member therefore now asks all
holders at once instead of for four sums in all, and a thief's shards belong to different members.

## 300 two-core machines

Realistic, 6.67M x 2,000 a worker, one run each:

| | The pass | Median tasks | Mean wait for peers | Median GB sent |
|---|---|---|---|---|
| No teams | 36.8 | 32.4 | 4.0 | 1.14 |
| Teams | 36.3 | 26.2 | 9.8 | 0.66 |
| Teams that ask all holders at once, another seed | 34.2 | 25.7 | 8.3 | |

Teams saved a fifth of the work and no time. The median member stopped counting at 26 s, and the row sums then took until 36 s. All
machines sent them at once, and one thief's link carried only 40 MB/s. We had priced the exchange in CPU time, not as a burst.

| Way to overlap the exchange | Estimated cost | Decision |
|---|---|---|
| Count the last tiles without teams | 1.9 s of tables, and thieves still have sums to return at the end | Not built |
| Fingerprint the guess's candidates during the guess, and count them last | None, but they cover 2.5 s of a realistic pass and none of `loans` | Not built |
| The last tiles build no row sums, and each member reads their columns again for its own rows | A third of those tiles' time, about 2 s | Chosen |

The first overlapped version evicted healthy members in almost every job on 25 machines, and `loans` took 42 to 46 s. Row sums of many megabytes
arrived beside the tiles' sums, and the link check took their time for low bandwidth. A member that still counts now collects one at a time, and the
check skips their senders: 35 s, without evictions. The pace check then called members slow during the last tiles, in every cold job on one-core machines, so it
tolerates more there. That was not enough: on 800 one-core machines, three fault-free jobs had 4, 2 and 3 further epochs for slow members, all late in the
job. The check now [ignores the work](membership-within-a-step.md#slow-members).

## 600 two-core machines

The realistic default job of 7dd1bb8 against release 0.3.0, first pair of three:

| | Start | Sample | Guess | Pass (median tasks) | Repair | Cutoffs | All | GB sent |
|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 2.4 | 3.9 | 7.9 | 44.0 (33.3) | 14.1 | 1.0 | 74.0 | 1.53 |
| Now | 3.0 | 0.8 | 7.9 | 34.1 (27.8) | | 1.3 | 48.2 | 0.66 |
| Budget for 2x | 1.5 | 1.5 | 4 | 26 | 3 | 1 | 37 | |

Most of the gain is the avoided repair, on a seed that helped to choose the [threshold](speculation.md#the-noise-threshold-at-full-size).

## 1,000 one-core machines

`loans` with 4M rows each, at 03f7ac6. The second job has other rows, because a repeat would find its fingerprint in the cache.

| Seconds | Start | Sample and guess | Pass | Mean of the pass: counting, row sums, merging, waiting | GB sent |
|---|---|---|---|---|---|
| 25 machines, first job | 1.8 | 3.0 | 30.7 | | 0.38 |
| 1,000, first job, 2 epochs | 5.6 | 3.2 | 45.3 | 33.9, 2.0, 1.8, 7.5 | 0.48 |
| 1,000, second job, 6 epochs | 0.3 | 2.6 | 56.7 | 43.6, 1.7, 1.8, 9.5 | 0.71 |

**Next bottleneck.** On many machines, the waiting at the end of the pass, and each [needless epoch](stragglers.md#brief-slowdowns-on-1000-machines).
On few, the cost of a cell: counting takes 20.5 s of a realistic job's 32.6 on 25 x 2 cores, and increments and binning are
[over half](streamed-pass.md#where-the-time-goes) of that. Next comes the guess, 4.2 s there and 7.5 on 600, whose five levels each generate and bin the candidates again.
Without teams, that job takes 37.9 s.

## One machine

Realistic 16M x 800, 4 one-thread workers on a busy machine, a forced guess, one run each. The digests are equal.

| g | MB sent by the job | CPU seconds of the job | Peak MiB |
|---|---|---|---|
| 1 | 2,395 | 146 | 295 |
| 2 | 1,381 | 150 | 407 |
| 4 | 715 | 149 | 659 |

I expected fewer CPU seconds even here. But once a member [encodes one table](streamed-pass.md) for all of its shards, the code
takes only 6% of the time, and preparing the teammates' rows costs what teams save of it. Their gain is the network's cost.

Jobs with cached bins form no teams. On 16 one-thread workers, medians of 7 alternating runs before and after the new reduction:
2M x 500 took 0.74 and 0.76 s with 6.1 and 6.0 CPU seconds, and depth 3 on 10M x 50 took 0.18 and 0.17 s with 1,970 and 1,115 messages.

## S3

Realistic 1M x 1,000 in 24 row groups, with 30 ms of latency, level by level, one run each on a busy machine:

| Workers | g | Seconds | Requests | Bytes read, relative to the input |
|---|---|---|---|---|
| 4 | 1 | 6.9 | 1,230 | 1.00 |
| 4 | 4 | 22.8 | 7,754 | 2.03 |
| 8 | 1 | 9.4 | 1,313 | 1.03 |
| 8 | 4 | 22.2 | 5,998 | 2.21 |

A member's columns are no longer adjacent, so their reads do not merge. Longer runs of columns would not help: g times the row
groups share the same read-ahead memory. Input on S3 therefore forms no teams.

## The simulator

Two passes on 25 members, in which tables take 40% of the time at g = 1, and preparing a shard costs 40 of 1,000 tiles.

| Seconds | g = 1 | g = 4 |
|---|---|---|
| Equal speeds | 60.9 | 47.2 |
| Each member alternates between 1.33x and 0.67x | 64.0 | 50.5 |
| One member is killed in the middle of the fingerprint's pass | | 49.1 |

A lost member also takes 1/g of its teammates' row sums, which they recompute in the last tile.

Teams hid a 10x slower member from the check that [relieves](stragglers.md) slow members: its teammates took its tiles, and at
the end it exchanged its row sums ten times as slowly, which lost 16 s. The check now compares its time with the rows
that it counted, and 3.9 s are lost.
