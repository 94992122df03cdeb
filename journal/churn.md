# Machines that come and go

**Problem.** In release 0.5.0, replacing one of 8 workers five times in a pass's normal duration kept the job from finishing, with
the state `running`. The row sums were the main cause, and the second fingerprint has removed them. This entry covers the rest.

All real runs used `bench/churn.py` on one 32-core machine that others loaded to between 20 and 160, so the fault-free time of one
configuration varied by up to 4x. They show whether a job finishes and where its time goes. The ratios below are simulated
(`tests/simulation/churn_test.cc`): 8 members, a pass of 14.7 s in 600 tiles, 0.1 s to load the job and 0.25 s to prepare a member's rows.

| Replacements in a pass | Killed | Drained | Silent |
|---|---|---|---|
| 5 | 1.2x | 1.2x | 1.7x to 1.9x |
| 15 (10 if silent) | 2.1x | 1.5x | 2.5x to 2.8x |

## Where a replacement's time goes

From the workers' logs, with 400 features and a directory store:

| Part | Time |
|---|---|
| From a kill to the next plan: detection, snapshot, poll and put | 15 to 70 ms, or 0.3 s if the dying process was slow to close its listener |
| The new member loads the job and replays the decisions | 10 to 50 ms |
| It validates and routes its rows, and counts its first tile | About 0.3 s, inferred: epochs of that length finished no tile |
| A silent loss | The failure timeout, and as long again if a second member vanished during the poll |

So the control path was never the cost. The setup of moved rows is, and every tile waits for it.

## Changes

| Change | Why, and its own gain |
|---|---|
| A waiting worker takes the lost member's slot and exact rows, in the plan that removes it | One epoch instead of two, and no survivor prepares a shard. Such a kill costs 0.4 s in the simulator |
| A later replacement skips the ski-rental wait, if its epoch is repaid before the next loss is due | It joined 0.1 s after the loss on real workers, instead of about 2 s |
| An address backs off only as far as it was lost more often than the median member's | Machines that keep their addresses would otherwise wait twice as long in each round. A crash loop still backs off |
| After two silent losses, silence is suspected six times sooner, and a running poll adopts new suspects | With losses more frequent than the timeout, every plan contained a dead member. A message from an evicted worker restores the timeouts |
| A lease that has missed three renewals counts neither toward a majority nor against a takeover | Such a worker cannot write a plan. Losing the half with the first member: 33.1 to 25.7 s |
| A worker that finds a job's members leased probes all of them, and a new worker scans early | After all were killed, the job resumed 1.0 s after the replacements started, instead of over 4 s after the kill |
| Joins are batched while an epoch with a new member ends before its first tile | With a setup as long as the interval, the job made no progress. It now takes about 6x |
| Plans keep a bounded list of evictions, and the run history 200 plans | Both grew with every lost machine, and travel with each epoch |

Plans carry this state (`ChurnRecord`), because under steady churn no member has seen all of it. We first kept the loss interval in
the root, and each new root then started a needless epoch.

## What failed

- Treating a drain as a loss added an epoch to every rolling restart, and delayed the next drain past its test's timeout.
- We expected batching to give about 3x. It gave 6x: the survivors' setup and a repeated task still fill most of a short epoch. Skipping only the
  join after a stalled epoch, or batching at a quarter or three eighths of the members, was no better. None of them helps while each epoch finishes a tile or two.
- The first rule for batching had no expiry. A test that killed each worker just after it joined doubled the wait each time.
- A worker that resumed a job did not count the members that it replaced as silent, so the short timeouts never began if the first losses ended all members.
- Losing a member and the holder of its result backups repeated all of their tiles. [Checkpoints](tile-checkpoints.md) bound that now.

## Needless epochs among 600 to 1,000 members

The simulator now slows a random machine 5 to 15 times for up to 3 s, or pauses it, four times a second. With 600 members that marked two
as slow, and the job took 55.5 s. A member that waits for others takes no samples, yet that time counted as slow. Counting only sampled time gives one epoch, and 51.6 s
(60.3 s with 1,000). With 196 members the threshold is below 3 s, so the same noise still marks members. In a harsher
model, those marks took the job from 69 to 107 s. None of this has run on real machines.

## Not built

- **Learners.** A new worker could load the job and prepare its future rows before it joins, which takes the setup off every tile's path.
  That is the next step if replacements come faster than about three times the setup. It needs a plan to remember each vacant slot's rows.
- **Partial sums that outlast an epoch.** The newest member's rows would still be missing from every tile.

## Costs

A worker behind a firewall that rejects its connections removes the leases of all members of a job until they renew, instead of one.
It waits a second for that renewal, but another worker that scans in this second may start a second plan. That costs only time.

## On an idle machine

[Another entry](earlier-figures.md#replaced-workers-and-a-slow-store) has the first runs without other load, at 13ec9ef8. With a pass of 3 to 4 s,
the medians were 1.66x for 5 replacements and 3.41x for 15, with one timeout, against targets of 1.6x and 3x. The simulator had predicted
1.2x and 2.1x for a pass of 15 s. In the short pass, 15 replacements come about as often as a new worker prepares its rows, and
every tile waits for that. Untried: let the survivors count the lost rows until the replacement is ready.

## With blocks and the grid

`bench/churn.py --size local --signal kill`: 12M x 600 at depth 6, on 8 workers x 2 threads of an idle machine with 32 vCPUs. Three rounds, with one digest.
The job is too small for a guess, so it counts six levels in about 10 s. The first takes 3 s, and sets the rate of the losses.

| Killed and replaced | Ratios | Target |
|---|---|---|
| All, at 85% | 1.44, 1.07, 1.16 | 1.3 |
| One, 5 times in a pass's duration | 3.38, 3.18, 3.55 | 1.6 |
| One, 15 times | 3.87, 4.97, a timeout at 5 | 3 |

These are no comparison with the job of depth 2 above. Replacing all workers had included an idle second, until a new worker's first scan.
That scan now runs after 0.1 s, if the pool's index has an entry.

**Steady churn misses its targets in the later levels.** With 5 replacements the first level takes 4 to 8 s, and the other five 24 to 30 s instead of 6 to 7.
A lost holder takes its blocks with it, and the next level builds them again: an eighth of a pass for each loss, or 5/8 of the cluster's time at this rate.
So a long job takes about 2.7x even if that work is shared perfectly. It is not: in a smaller run, members waited for peers during 35% to 50% of a level.

| Option | Result |
|---|---|
| A plan charges 5 instead of 2 for a column without blocks, also to its previous holder | 3.84, 2.20, 4.71. No gain, so it was dropped |
| Guess the remaining levels once members are lost | Not built. The losses would have to enter a decision, which must be equal under every root |
| Build second copies in the background during churn | Not built. A copy costs 2 to 3 core-ns a byte at each end, and building 5 a cell |

In those runs a replacement shared the cache directory, so it may have taken over the lost worker's blocks. Each now has its own.

## Streaming

Seconds of one level of 6M x 600 on 8 workers of one thread, which is the load of the local size:

| | The first level | A later one |
|---|---|---|
| Building and keeping blocks | 2.5 | |
| From blocks | | 0.45 |
| From the input, without blocks | 1.55 | 1.0, or about 1.4 without the parents' histograms |

So a block repays its page faults and its write after two reads. A member that lives for 1.6 passes hardly gets them, and each level waits while the newest
member builds at a sixth of the others' speed. Spreading its groups cannot help: the benchmark loses the oldest member, which would then hold the most.

Members now **stream** while their lifetime is below about six such levels (`estimate_streaming_duration`): they use the blocks that they have, and build none.
Cold tasks then cost all members the same, so they are stolen freely. It ends three intervals after the last loss, so a burst of losses costs little.

**S3 had a second cause of stalls.** A member [loads](s3-ranges.md) all of its blocks before it counts a tile. With 5 replacements no tile finished for 11 s of a pass of 12,
which also deferred the joins, and with 15 a member is lost before it has loaded its share. No constant predicts that time, so streaming also begins after
four epochs in a row without a finished tile, or half as many as there are members. On S3 it omits the loader, and still keeps the blocks.

In an epoch of 155 ms, all members also waited 25 ms until the new one had loaded the job. From the second loss on, a new member without results **reports early**:
it answers the synchronization and the first lookup round at once, unless it is the root or a parent.

Ratios to the job without faults, on 8 reserved CPUs of a loaded machine, with equal digests. That job's pass sets the rate of the losses, and the load changed it,
so each entry names it. **The six-level job still misses both targets unless its pass is slow.** The gain of early reports is below that noise.

| Input, and replacements in a pass | Before | Streaming | With early reports |
|---|---|---|---|
| 6M x 600 in files, 5 | 3.05 (2 s), 1.48 (4.0 s) | 1.82 (2.5 s) | 2.34, 2.18 (2.2 s); 1.41, 1.33 (3.3 s) |
| 15 | A timeout at 5 (2 s) | 4.70 (2.5 s), 6.90 (2.0 s) | 4.84, 5.16 (2.2 s); 2.85, 2.56 (3.3 s) |
| 3M x 600 in MinIO, 5 | 2.41 (12 s) | | 1.77 (11 s) |
| 15 | Stopped unfinished | 3.91 (12 s) | |
| 69M x 600 by rows, depth 2, one guessed pass, 5 and 15 | | | 1.27 (14 s), 2.11 (16 s) |
| 51M x 600 by rows, depth 2, no guess, 5 and 15 | | | 1.43 (13 s), 2.38 (12 s) |
| 72M x 60 by rows, 5 and 15 | | Both timed out at 4.6 (4.4 s) | |

Six streamed levels on 7 members take about 1.9x without any other cost, so 1.6x needs cheaper blocks, not a better schedule.

**What remains.**

- A job with few features is placed by rows, and has few tiles: 16 in the last row's first level. Each needs the newest member's rows, and takes about as long as an epoch at 15 replacements, so that level did not end.
  With 5 the job had reached its last step. Keeping each member's own partial sums across epochs would remove that limit.
- A new member needs 100 ms for its orders and sort plans, and all lose their running tasks. The pool has 7 members, since an epoch for a join alone would cost what it gains.
- On S3 every level rebuilds the lost blocks from the server, which takes far longer than counting them.

## The lookup round in the simulator

Every simulated step now has one. That exposed a fault: only the member that heard from an evicted worker restored its timeouts, so a later pause of 1 s was
taken for a loss. Heartbeats now spread that news. Two other tests failed only because the round shifts the random numbers. Seconds lost over 8 seeds:

| Scenario | Without the round | With it | Limit |
|---|---|---|---|
| Speeds that change within a step | 1.3 to 4.6, mean 2.8 | 1.3 to 3.9, mean 2.7 | 3, now of the mean |
| A member ten times slower from the start | 3.8 to 4.2, mean 4.0 | 3.7 to 4.4, mean 4.1 | 4, of one seed without the round |

The second spends 2.7 s on three speed samples, each at least one shard's task. Fewer would mark members for a single pause.
