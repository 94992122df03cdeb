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

Nobody knows how long a job has left, so this is ski rental: workers join when the time that they would have saved equals an
epoch's cost. That replaces the step boundary, the threshold of 1/32 and final evictions. Ten workers join two at the root's
first listing, one joins 11 after about 3 s, and one joins 599 only in an epoch that begins anyway.

## Slow members

| Evidence | Result |
|---|---|
| Task times of tiles that may not be stolen (0.3.0) | It obstructed stealing, and saw no merging |
| Ticks in which a task is pending | Too coarse. While the job waited for one member, its peers' median was often 0, and two healthy ones were marked slow |
| Task seconds over the same tiles, above 1.5x the median peer's | Marked members of half the speed before any thief was idle: 5.0 s lost instead of 1.8 |
| The same, tolerating 3x for the rows that the member counted itself | Its relief by thieves counted as health. With teams, a process stopped 90% of the time was never marked, and the pass took about 2.2x |
| Relief neither adds nor cancels lag (chosen) | Marked after 9 s if it slows just as the pass starts, because its first task takes that long. A machine at a third of its speed for 4 s starts no epoch |

Beside 20 analysts on 25 machines, the worker that accepted all their jobs was marked slow, probably because its API and
I/O threads lengthened its tasks. A member now gathers no lag while it waits for other jobs' tasks and its process gets
most of its cores. Only the simulator has tested that.

A slow member stays in the plan with 1/32 of a share, because an idle process cannot tell whether it has recovered.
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
