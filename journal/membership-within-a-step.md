# Joins, restarts and slow members within a step

**Problem.** A guessed job is almost one step, and workers joined only between steps. In release 0.3.0 a rolling restart
during the pass took 11x the undisturbed time, and starting 10 of 12 workers in it 4.6x. A slow member was evicted for the
rest of the job. This replaces the evictions for slow tasks in [stragglers](stragglers.md).

## What an epoch loses

| Loss | Remedy | Own gain |
|---|---|---|
| The fingerprint's row sums of every row that moves. Its new member read all finished columns again, alone, in the last tile | The previous holder sends them, 8 bytes a row. Each segment of a shard has its own column multiplicities, so any cut works, and a lost or repeated message costs only time | Not measured apart. After 8 such epochs on 6 workers, a shard read 3 to 46 of its 402 columns again |
| The results of the tiles that a leaving member owned, which it reported only at the end of the step. We had not expected this one | Owners copy new results to a neighbor with each heartbeat. Each copy is self-contained, because a lost delta would make a later one claim tiles without their entries | A simulated drain just before the end of a step cost about 5 s, and now under 2.5. The rolling restart fell only from 22.0 to 21.4 s |
| Contiguous rows. A successor gave up the tail of its largest range, so the last worker to join got 12 ranges | A new holder orders its ranges by size | The simulated rolling restart, 14.1 s undisturbed: 21.4 to 18.6 s |
| Two epochs for each restart | The plan that removes a draining member gives its slot and rows to a waiting worker | 14 plans instead of 25 for 12 restarts |
| Too many epochs among hundreds of members | A draining member lets a young epoch run on | 20 restarts among 196 simulated members: 1.18x, in at most 8 plans |
| Running tasks and the credit window | None | |

A failed member's row sums are rebuilt at once by the members that get its rows. Otherwise its restarted successor would take
the rows back and rebuild them alone. For the same reason, no worker joins in the plan that follows a failure.

Keeping each member's partial sums for the next epoch was not built. It would cost a further window of memory and a copy of
every sum, and a joining member has to count from the first unfinished tile anyway. It is the next bottleneck: with teams
and tasks of 0.2 s, the simulated rolling restart took 1.55x, against 1.29x with tasks of 0.1 s.

## When to join

This is ski rental: workers join when the time that they would have saved equals an epoch's cost. That replaces the step
boundary, the threshold of 1/32 and final evictions. Ten workers join two at the root's first listing, one joins 11 after about
3 s, and one joins 599 only in an epoch that begins anyway.

`EpochPricing` now applies one rule to joins and recoveries, and also requires that the rest of the job repays the epoch. The cost
grows with the teams' setup. With the old cost of 0.3 s, a worker with 20 Mbit/s rejoined 25 machines after 15 s and was evicted again.

A slow member is not priced by the rest of the job, as we first planned. Its evidence takes about as long as an epoch costs, and
at a tenth of the speed even the last step's 0.4 s repay one.

## Rolling restarts of teams

25 machines that restarted 1 s apart took 2.3x, where the simulator gave 1.55x. They had made almost no progress until the last
worker had returned. A leaving member returns 28 shards of row sums, so each was absent for 7 s and the plans shrank to 14 members.
Each epoch also cut most members' last shards, and a whole team then returned the old shard's sums and prepared the new one.

The simulator had no cost for handovers, kept the setup of cancelled tasks, and restarted a worker only after the previous one.
With those modelled it gave 85 to 87 s, against 80.7 s on the machines and 35 s undisturbed. Simulated seconds for two seeds, with interleaved teams:

| Epochs at least this far apart | 1.25 s | 2.5 s | 5 s | 8 s |
|---|---|---|---|---|
| Rows cut as before | 87, 85 | 77, 82 | 56, 70 | 75, 83 |
| No teams in an epoch that a drain began | 54, 53 | 51, 55 | 56, 56 | 53, 52 |
| Teammates' row sums are recomputed instead of returned | 59, 59 | 56, 54 | 54, 53 | 54, 55 |
| Whole shards that stay in their team | 51, 51 | 49, 49 | 49, 49 | 51, 50 |

We had expected fewer epochs to be the remedy, but they only make each move larger. Shards that never leave their team failed for
restarts in sequence, which always leave one team short: 15.8 s instead of 13.5. So whole shards also move between teams, as few as
possible, and a successor takes its predecessor's slot. That gives 50.3 s.

With links of a third of the speed it still collapsed, to 92 s. A worker now returns teammates' sums for one failure timeout only:
57 s there, and 51.3 s otherwise.

## Slow members

| Evidence | Result |
|---|---|
| Task times of tiles that may not be stolen (0.3.0) | It obstructed stealing, and saw no merging |
| Ticks in which a task is pending | Too coarse. While the job waited for one member, its peers' median was often 0, and two healthy ones were marked slow |
| Task seconds over the same tiles, above 1.5x the median peer's | Marked members of half the speed before any thief was idle: 5.0 s lost instead of 1.8 |
| The same, tolerating 3x for the rows that the member counted itself | Its relief by thieves counted as health. With teams, a process stopped 90% of the time was never marked, and the pass took about 2.2x |
| Relief neither adds nor cancels lag (release 0.4.0) | Marked after 9 s if it slows just as the pass starts, because its first task takes that long. A machine at a third of its speed for 4 s starts no epoch |
| Processor speed (chosen) | Marked after about 1.5 s in any phase, and never for its work |

Task times failed in both directions. Row sums and prepared shards made relieved members look slow late in every pass on 800
machines, and short steps gave no evidence. With speeds that vary 3.5x, 100 simulated members had two needless epochs and took 49.8 s;
now they have none and take 40.5 s. A member that was 10x slower from the start lost 13 s on 25 machines, and now 2.0 s (single runs).

We first meant to charge row sums and setup as work. But a team's first task is then no evidence for several times its 2.5 s. Speed needs no model of
the work: it is the share of their time for which tasks get a processor, multiplied by the rate of a 10 microsecond loop. It belongs to the
worker, so new jobs know it. It misses slow memory and, mostly, a hypervisor that hides stolen time. Only stealing answers those.

A slow member used to keep 1/32 of a share, to notice its recovery. That costs it a table for every tile, and on the machines it was
evicted after all in two of three runs. It now has no rows, and runs a probe. Three mistakes followed:

- Clearing all marks when most members were slow let two of three start epochs for ever. A random seed of the simulator found it.
- It returned its teammates' row sums at the end of the step, and then, when it began at once, still for 20 s. Beside analysts on 25
  machines the next step took 3.5 s instead of 0.3. The timeout above ends that.
- As a member without rows it still delayed each round of the analysts' jobs, from 0.6 s to over 1 s. New plans omit it.

Moving the duty to merge without an epoch was not built: all members must agree on each tile's tree.

Pauses and low bandwidth still evict, since such a member delays heartbeats and decisions even without rows.

## Needless epochs

On 400 machines, 3 of 7 jobs had an epoch for "a connection or a task failed". The causes below come from reading the code.

| Cause | Change |
|---|---|
| One link was silent for a failure timeout. The request was never withdrawn, although both ends answered the poll and TCP would have delivered | A plan needs a missing member or a reported failure. A silent link between live members gets three failure timeouts |
| A connection failed before it had carried anything but heartbeats | That is no failure |
| Bulk connections opened with the first partial sums, all at once | They open while the job loads |

## Measurements

25 two-core machines, `loans`, single runs with equal digests, at 39b14cf (before teams and the spacing of epochs):

| No fault | One paused | One 10x slower | All restarted, 1 s apart |
|---|---|---|---|
| 46.6 s | 49.6 s | 47.9 s | 65.7 s, in 28 epochs |

One otherwise idle machine, 12 one-thread workers, 2^26 x 800, with teams: `taskset -c 0-11 python bench/membership_changes.py
--restart-interval 0.2`. Seconds from the start of the pass, where each fault begins, in three rounds with one digest:

| Undisturbed | All restart in turn | 10 of 12 start | One stopped 90% of the time |
|---|---|---|---|
| 23.0, 21.3, 16.7 | 30.0, 29.2, 26.2 | 29.0, 26.8, 24.3 | 29.0, 23.6, 28.9 |

The medians give 1.37x and 1.26x, but the third round's restart took 1.57x. The slow member misses the target of 4 s in two
rounds, probably because its first task of the pass opens its whole team's shards, and is no evidence until it ends. With
a load average of 86 on 32 cores, up to three healthy members were marked slow.

The same machine at a load average of 22 to 34, with `--restart-interval 1`. Release 0.4.0 and the changes above alternated three
times, with one digest. Other changes also shortened the undisturbed job, so each figure is relative to its own round:

| | Restarts on a schedule, from the start of the pass | Seconds lost to a member that is slow from the job's start | From the pass's start |
|---|---|---|---|
| 0.4.0 | 1.69x, 1.56x, 1.68x | 2.2, 3.5, 7.1 | 3.2, 3.3, 2.9 |
| Now | 1.88x, 1.35x, 1.54x | 3.2, 1.5, 2.0 | 0.7, 0.8, 2.7 |

One of the 12 behind a link of 20 Mbit/s lost 4.4 s before and 4.7 s now, in single runs. About 1.8 s of that precede the pass, and
one missing core costs 1.2 s. The link check still exempts peers that owe row sums, because it sees whole messages and no bytes.
