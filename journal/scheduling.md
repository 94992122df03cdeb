# Priorities, fair shares and one admission rule

**Problem.** In release 0.5.0 an urgent search behind twenty took 106 s instead of 3.6, and with little memory eight searches at once took 111 s
against 61 s in turn. Admission reserved each job's largest possible state, and ignored the data that it caches. So it was too strict for
states and too lax for data. Five mechanisms repaired the first: a small pool, [overcommitment and provisional admission](bugs/short-work-beside-long-jobs.md),
[revocation](bugs/overcommitted-states.md), [upgrades](bugs/readmission.md) and [marks of blocked jobs](bugs/queue-blocked-by-long-job.md).
None could take memory from a running job without restarting it.

## Memory

The rule is wound-wait, as in databases: in one total order, an earlier job suspends later ones, and a later one waits. Any job that fits may
therefore pass, because passing can be undone. A growing state needs no waiting inside a task: it takes free memory, or its job queues itself.

These options were weighed by reasoning only.

| Question | Rejected | Chosen |
|---|---|---|
| The order | A deadline from each job's size: one underestimated job would precede all urgent ones. Each worker's own count of a submitter's jobs: two workers could order two jobs differently, and deadlock | Priority, round and time. Workers propose a round in the first poll, and all keep the greatest |
| Starvation | Aging by waiting time: a backlog of over ten minutes would outrank `high` | Only the first job of a priority ages, and only while none of that priority is admitted. Its promotion ends after a minute |
| When to suspend | Whenever one worker lacks room: the job may still wait elsewhere for hours | After a poll in which only later jobs were in the way on every worker |
| Cached data | Counting bins: jobs that share a scan would run in turn | Per-row state, and the values of a freeze. Nothing for a job whose rows exceed the cache even alone |

What failed:

- A suspended job resumed from its first step if it was younger than 1.5 s, and otherwise lost up to that much. The proposer now stores the checkpoint before the plan.
- A restarted job lost its position on three workers. A second announcement of its suspended plan created a host, whose end dropped the rank.
- Regular threads served urgent jobs even while an urgent thread was idle, which left the other jobs without a thread.
- To find cancelled jobs, the scanner first reported those that had left its listing. That missed jobs which it had never listed.

## Threads

Jobs of high priority reuse the threads, the suspension and the connections of [small jobs](small-jobs.md), with 15/16 of the time instead of half.
That was not enough. Other jobs' tasks started whenever the urgent job waited for its peers, and only their counting loops can be suspended. Its
counting took 1.6 times as long as alone, presumably for that reason. Lower priorities now start no task within 50 ms of one of its tasks, except for their sixteenth.

## Links

Small jobs had their own connections, but shared the link's queue. While a worker has an urgent job, a bulk connection that has been
backlogged for 20 ms now pauses, for at most 0.4 s at once and half of the time. Without the backlog condition, small jobs that mostly wait for the store
would stall a large job on an idle network.

`bench/scheduling.py small`, with six one-thread workers on a loopback limited to 1 Gbit/s, beside 3M x 600. The small job takes 0.3 to 0.5 s alone.
Two alternating runs with 30 ms of queueing and two with 200 ms, each with 8 to 13 small jobs, at a load average of 50:

| Seconds | Median | Slowest | The large job |
|---|---|---|---|
| Release 0.5.0 | 0.70, 0.63, 0.66, 0.63 | 1.8, 1.7, 2.2, 1.7 | 11.0, 8.8, 10.8, 8.7 |
| Without pauses | 0.73, 0.68, 0.72, 0.61 | 1.9, 1.6, 1.6, 1.6 | 9.4, 8.7, 9.9, 9.2 |
| With pauses | 0.70, 0.84, 0.72, 0.72 | 1.0, 1.0, 1.1, 1.1 | 11.3, 8.8, 12.0, 9.3 |

The 7.6 s that were reported for 0.5.0 did not recur. These runs used BBR, because the namespace could not select CUBIC, which fills queues more.
Workers that are no members of the urgent job do not pause, and neither do requests between members.

## Results

`bench/scheduling.py` on 3M x 600 in Parquet, at a load average of 50 to 130. The first three rows have two workers of 2 threads and 1 GiB on four cores
of their own.

| Seconds | Alone | High priority, behind 20 | Ratio |
|---|---|---|---|
| A stored manifest, before the 50 ms rule | 5.5, 3.8 | 7.7, 6.9 | 1.41, 1.81 |
| A stored manifest | 3.6, 3.7, 4.1 | 6.3, 5.5, 6.5 | 1.76, 1.46, 1.59 |
| The searches freeze | 10.8, 9.9 | 11.4, 11.7 | 1.06, 1.19 |

So the target of 1.5 is missed with a stored manifest, and the 50 ms rule's gain is within the noise. The remaining cause was not profiled. Two
candidates are the other admitted jobs' use of the cache, and their scoring and encoding, which cannot be suspended.

Eight searches that freeze, on four workers of 400 MiB, took 92.7 s in turn and 87.7 s at once, with a mean latency of 50 s. Release 0.5.0 took 57.5 s and 302 s.
One run each, on shared cores under different loads. The last figure is inflated: the caches were in memory, and 0.5.0's spill files nearly exhausted it.
The benchmark now passes `--disk-limit`.

## Left

- Rounds count jobs, not their cost. Only the threads' time is shared by use.
- A suspended job loses the values of an unfinished freeze, its per-row state, and the tiles that had not reached the root.
- The time left assumes that all cells cost the same, and ignores later jobs of a higher priority.
