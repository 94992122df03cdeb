# Small jobs beside a large one

**Problem.** In 0.3.0 a depth-3 job took 0.5 to 0.7 s on 25 idle machines and up to 3.3 s beside the nightly job. All jobs
shared one queue and one socket for each peer, and a task could not start before a large job's task had ended. Tasks
were also about to become longer. With N small jobs, the large one got 1/(N+1) of the threads.

Unless stated, figures are from one shared 32-core machine at a load average of 30 to 75, with TLS between workers.

## Which jobs are small

| Option | Verdict |
|---|---|
| A fixed number of cells | Wrong on both a laptop and 600 machines |
| Time used so far | The large job's first seconds, its sample, would block the small jobs' connection |
| Under a sixteenth of the cells of the worker's largest job (chosen) | A job that runs alone is never small, so it costs no further thread, memory or connection |

A job between the two sizes counts as small, and the smallest ones then wait for its tasks.

## Connections

Fair queueing on one connection cannot pass what the kernel has already accepted. Even 256 KiB there take a quarter of a
second when a hundred connections share 1 Gbit/s. So small jobs have connections and an I/O thread of their own. Within
each class, jobs share a connection by bytes, and `TCP_NOTSENT_LOWAT` keeps the backlog in our queue. Short `Start` and
`Report` messages moved to the control connection. The protocol already accepted any order.

Six one-thread workers on a loopback limited to 1 Gbit/s with 30 ms of queueing, beside 3M x 800. Three alternating runs,
each with 6 to 11 jobs of depth 3 on 400,000 x 50, which take 0.2 s alone. The threads below were part of this change.

| Seconds | Small job, median | Slowest | Large job |
|---|---|---|---|
| 0.3.0 | 4.5, 3.5, 2.9 | 5.8, 4.7, 4.3 | 17.3, 16.3, 16.2 |
| Own connections | 1.1, 1.4, 1.2 | 2.8, 2.5, 2.6 | 19.7, 17.7, 17.8 |

The large job is slower partly because twice as many small jobs finish. About 0.8 s of the rest is the link's own queue: a
job has some 25 serial messages.

## Threads

| Option | Verdict |
|---|---|
| Run small tasks inside the large task, at a preemption point | Deadlocks if the large task holds a lock, and reenters its thread-local buffers |
| A higher `nice` for large jobs | It cannot be lowered again, so it gives no guaranteed half, and it loses to every other process |
| Further threads alone | The kernel halves the small job's speed |
| Further threads, and `yield_to_small_jobs` suspends the large task (chosen) | Suspension is bounded by the time that the large job has had before, so it keeps half. Code without the call still shares the cores |

The further threads' scratch memory is reserved while a small job runs. Without room they do not start, and small jobs go
first at task boundaries.

Four workers on two pinned cores each, beside 68M x 420, with 20 analysts who pause for 6 s. Depth 3 on 1.6M x 50, in three
alternating runs. Other processes used the same cores, and took some of the time that a suspended task gave up.

| Seconds | Median | p95 | Large job |
|---|---|---|---|
| First at task boundaries | 0.57, 0.71, 0.63 | 0.76, 1.09, 0.92 | 14.0, 19.5, 17.2 |
| Further threads | 0.27, 0.25, 0.24 | 0.39, 0.33, 0.41 | 18.0, 19.8, 17.4 |
| And suspension | 0.25, 0.33, 0.25 | 0.34, 0.45, 0.30 | 19.7, 28.9, 19.8 |

So the threads are the gain, and suspension shows none on this machine. It has not been compared on dedicated cores.

With analysts who never pause, the large job took 2.35 times as long as alone, because the small jobs' I/O threads compete for
the cores too. Small tasks now wait once they have had half of the time, which gave 1.91. One run each.

Wrong guess: that a small job's many thread wake-ups wait for the kernel's time slice. A slice of 0.5 ms for all but the
large job's threads (`sched_setattr`) gave 0.15 and 0.17 s beside busy loops, against 0.14 and 0.15 s without. It was dropped.

## Fixed costs

A small job on 25 workers, with 8,000 rows each. Core-seconds of all workers, in two alternating runs of 15 jobs:

| | Cutoffs | Depth 3 |
|---|---|---|
| A TLS handshake for each member's fetch of the record | 0.38, 0.38 | 0.84, 0.86 |
| Connections between workers' APIs are kept | 0.31, 0.28 | 0.73, 0.69 |

Control messages, mostly credits, take 30% to 40% of what remains.

With MinIO as the store, its requests are most of the smallest job's 0.14 to 0.2 s: about 40 serial ones, 8 of them puts.

| Change | Milliseconds, in alternating runs |
|---|---|
| A new job does not look for its own record, a plan or a pin | Submission and pin: 100 and 59 before, 78 and 47 after |
| The pin and the plans get no durability barrier, because a job survives their loss | Pin and plan: 39, 38 and 35 before, 29, 23 and 21 after |

Wrong guess: that the root sends the manifest to all members, and that chains would shorten a job's start. The decision tree
already has three children for each member, and the bytes that each worker sent did not change.

## 25 two-core machines

20 analysts with stored manifests beside the `loans` job, with own connections and threads but before the fixed costs above were
cut. Large tasks were suspended only at their start. One run, with about 50 small jobs of each kind.

| Seconds | Cutoffs, median / p95 | Depth 3, median / p95 | The large job, and alone |
|---|---|---|---|
| 0.3.0, on other machines | 0.8 / 1.3 | 1.5 / 3.3 | 51.2, about 41 |
| Own connections and threads | 0.53 / 0.65 | 0.90 / 1.32 | 51.2, 43.6 and 44.4 |
| With lower fixed costs and suspension, on other machines | 0.47 / 1.10 | 0.69 / 1.89 | 1.05x |
| The same, and the small jobs freeze | 0.82 / 1.90 | 1.44 / 5.08 | 1.5x |

Each p95 of the last two rows is one burst of submissions. Outside it, depth 3 took at most 0.8 s from acceptance to save, and
1.6 s with freezing. Equal shares made all jobs of a burst end as late as the last. So the smallest and oldest now goes first.
Bursts of six depth-3 jobs with freezing, on the four local workers, in three alternating runs:

| Seconds | Median | Slowest |
|---|---|---|
| Equal shares | 3.5, 3.4, 2.6 | 3.9, 4.4, 3.2 |
| In order | 1.8, 2.5, 1.7 | 3.8, 4.3, 3.1 |

Bursts of jobs a quarter of that size showed no difference. With freezing, the worker that accepted every job was demoted as slow.
Suspended time no longer counts toward a member's pace.

## Half of the cache

Only time was divided. Under `--memory-limit 400MiB`, each small job planned to hold values in five eighths of the cache, and admission
did not count them. Their reservations evicted the large job's bins and probably its routed rows: it read only twice the input, but its
fourth level took 22 s instead of 0.7.

| Option | Verdict |
|---|---|
| Protect half in the cache's eviction order | Not built. Credit and the further threads' scratch memory are reservations, and alone took three quarters |
| Plan a small job for a quarter of the cache, admit them up to three eighths, and give their threads an eighth (chosen) | Small jobs queue, instead of spilling each other's values |

Refusal still uses the whole cache, so that it does not depend on other jobs. A job that was admitted before the large one keeps
its plan. Jobs that pass a waiting one share an eighth. In the first version the running jobs counted against that, so one long job
that waited for another blocked all the rest.

One worker on four dedicated cores, with 3M x 200 Parquet values at depth 4. Eight clients submit depth-2 jobs that freeze 1M x 30,
without a pause. Three alternating runs:

| | Large job alone, seconds | Beside the flood | Small jobs a second |
|---|---|---|---|
| 0.3.0 | 3.4, 3.5, 3.1 | 82, over 86, 86 | 3.2, 3.0 |
| Half of the cache | 2.9, 2.6, 3.0 | 3.7, 4.0, 4.7 | 2.2, 2.0, 1.9 |

## Small jobs that freeze

Wrong guess: that the cutoff job was slow because it queued behind trees. The smallest job already went first. Three quarters of its
1.15 CPU seconds generated its two scores, in a scalar loop, twice. It ran on the same 11 of 25 members each time, so those delayed
the large job. Vectorizing the loop left 0.54 s. That removes a cost of the benchmark's input, and gains nothing for files.
[exact-freezing.md](exact-freezing.md) has the cost of freezing on many members.

With 20 ms added to each store request, a cutoff job with a stored manifest made 27 serial requests. Four only asked for the size of
an object that the worker had seen, or read an outcome twice, and are gone.

`SCHED_IDLE` for the large job's threads took a freezing job on three workers from 0.28, 0.29 and 0.27 s to 0.20 and 0.24 s. It was
not adopted, for the reasons against `nice`.

On 25 two-core machines at e07257f, which has other changes too, the large job took 30.3 s alone. One run each:

| Seconds | Cutoffs, median / p95 | Depth 3, median / p95 | The large job |
|---|---|---|---|
| Stored manifests | 0.39 / 0.63 | 0.61 / 1.01 | 33.1 |
| The small jobs freeze | 0.61 / 0.88 | 1.17 / 2.01 | 43.1 |

In the second run, a member lent 4 s of the pass on average, and waited 6 s for one that had lent 9. That member's last 11 s went to
the row sums of the stateless tiles, which nobody can steal. They are now built during the earlier tiles.

## Next bottleneck

Small jobs give every member equal rows, so a slow machine lends twice the time, and delays both kinds of job. A depth-3 job that
freezes also sends 140 MB, half of it for the tree.
