# Progress within a tile

**Problem.** A tile needed all rows within one epoch. Steps of few tiles, such as `validate`, a level of few features or fingerprint version 1, therefore never ended
under frequent suspensions or replacements ([the bug](bugs/interruptions-discard-tiles.md)).

## Options

Only the last was built. The others were rejected by counting.

| Option | Price |
|---|---|
| Each member keeps its own sums across epochs | They are lost with it. In K47 a member lives for 0.4 of the time that its rows take, so the step still never ends |
| Members store their own sums when an epoch ends | One put for each member and epoch. A new plan moves rows, and a sum that spans two members' rows serves neither |
| Members report their own sums at the synchronization | The root receives W sums for each tile, without flow control, or the decision tree must merge. The report also waits for the running shard |
| Every step has tiles of bounded rows | Each job pays for further tables and rounds, and the sums would enter its decisions |
| **A stalled step reduces slices of rows, and owners save the total** | A barrier for each slice, and only after interruptions. The first interrupted epochs are lost |

A slice uses the existing reduction, with its credit, stealing and coverage checks. There is one saved sum for each tile, and where two meet, the larger replaces the other.
So the only new addition is the owner's, and it passes the same disjointness check as any input.

Slices grow by half in each round, so their size needs no clock and no estimate of the next interruption. The running one is about a third of the epoch's work at most.

## Measurements

Simulated time over that without faults: 4 members, two steps of 40 s, and an interruption every 2 s (9 s if all are killed). No epoch outlasts a task.

| Step | One killed | One drained | All killed | Suspended |
|---|---|---|---|---|
| 1 tile | 2.0 | 2.6 | 2.6 | 1.8 |
| 4 tiles | 1.6 | 1.8 | 2.2 | 1.4 |
| 12 tiles at width 4 | 1.5 | 1.7 | 2.2 | 1.3 |

A build that sliced every step of every job passed 55 integration tests that compare policies, fingerprints and outputs with the reference. Three others failed, as they should:
they assert that prepared blocks are not sent again, and a cut shard has no blocks.

## What failed

- A round has only tiles with equal saved rows. We first took those of the lowest tile. An epoch usually ends when some tiles of a slice are saved and others are not, so
  the tiles diverged, and then ran one at a time on one holder: over 4x at width 4. Lagging tiles now catch up first.
- A root stored nothing in its first half of a failure timeout. With members that lived for 1.3 s, each loss of both discarded all saved sums. That delay now [shrinks after any departure](bugs/checkpoints-outlast-members.md).
- The root began its next slice only at the next event, and a single member has none. The simulated random faults showed it at once.
- A read failure names its task's shard, and the next plan moves those rows. In a slice that would have taken 32 epochs for each shard, so the whole shard is named.

## Costs

- Without two stalled epochs in a row or a suspension, none.
- The first slices of an epoch cut one or two shards of each member. Those have no blocks or cached state, so they are read from the input.
- From epoch 3 on, the first step of an epoch may reserve up to a fifth of the cache for copies of large sums. A root without that room counts no slices.
- Steps whose epochs do finish tiles are as slow under churn as [before](churn.md): their cost is the lost blocks.

## Against release 0.6.0 on real workers

Release 0.6.0 (3ef1527e) and bc28cf94 alternated three times on 16 of the 32 vCPUs of an otherwise idle virtual machine (AMD EPYC, Zen 3), with input in tmpfs.
The commits differ in more than slices, and we did not record whether any step was sliced. Each turn ran the first command once and the second twice:

```sh
taskset -c 0-15 python bench/main_job.py --data-directory /dev/shm/bench --mode freeze --mode cached --repeats 5
taskset -c 0-15 python bench/churn.py --data-directory /dev/shm/bench --signal kill --size local --scenario replace_5 replace_15 --repeats 1
```

**Without faults, there is no measurable cost.** On 2M x 1,000, each cell has the median seconds of five runs, their range, and the median CPU seconds.
All runs gave the digest fabf5b952ab0 with the default criterion (2 leaves), and 2bced240749d with `euclidean` (23 leaves).

| Commit and turn | Default, from Parquet | Default, bins in memory | `euclidean`, from Parquet | `euclidean`, bins in memory |
|---|---|---|---|---|
| 0.6.0, 1 | 1.33 (1.24 to 1.43), 16.0 | 0.27 (0.26 to 0.28), 2.5 | 1.56 (1.51 to 1.66), 19.8 | 0.41 (0.39 to 0.42), 4.6 |
| 0.6.0, 2 | 1.55 (1.52 to 1.59), 19.0 | 0.31 (0.30 to 0.32), 2.9 | 1.58 (1.48 to 1.68), 19.7 | 0.44 (0.42 to 0.46), 4.8 |
| 0.6.0, 3 | 1.59 (1.49 to 1.63), 18.9 | 0.27 (0.27 to 0.30), 2.6 | 1.46 (1.41 to 1.56), 18.4 | 0.40 (0.38 to 0.43), 4.4 |
| bc28cf94, 1 | 1.57 (1.52 to 1.63), 18.6 | 0.30 (0.28 to 0.31), 2.7 | 1.62 (1.53 to 1.65), 20.2 | 0.44 (0.43 to 0.48), 4.8 |
| bc28cf94, 2 | 1.28 (1.25 to 1.35), 15.0 | 0.26 (0.25 to 0.27), 2.3 | 1.35 (1.33 to 1.36), 16.7 | 0.39 (0.37 to 0.39), 4.0 |
| bc28cf94, 3 | 1.42 (1.38 to 1.51), 17.5 | 0.28 (0.26 to 0.30), 2.6 | 1.34 (1.33 to 1.39), 16.4 | 0.38 (0.37 to 0.42), 4.1 |

**Under steady replacement, both commits miss the targets of 1.6x, 3x and no timeout.** The job is 12M x 600 with 51 leaves, on 8 workers x 2 threads.
Every finished run gave the digest 0f43c419. A run times out 10 s after 5 times the time without faults, which is a ratio of 6.5 to 6.8 except in the first row.

| Commit and turn | Seconds without faults (first pass) | 5 in a pass: seconds, ratio, lost workers | 15 in a pass: the same |
|---|---|---|---|
| 0.6.0, 1 | 9.26 (5.02) | 10.38, 1.12, 10 | 17.38, 1.88, 51 |
| | 6.52 (2.31) | 15.50, 2.38, 33 | Timeout, 275 lost |
| 0.6.0, 2 | 6.28 (2.18) | 13.37, 2.13, 30 | Timeout, 283 lost |
| | 6.32 (2.26) | 13.34, 2.11, 29 | Timeout, 275 lost |
| 0.6.0, 3 | 6.37 (2.24) | 14.70, 2.31, 32 | Timeout, 278 lost |
| | 6.74 (2.43) | 12.13, 1.80, 25 | 41.72, 6.19, 256 |
| bc28cf94, 1 | 6.67 (2.40) | 14.28, 2.14, 29 | 36.34, 5.45, 226 |
| | 6.44 (2.19) | 14.65, 2.27, 33 | 41.77, 6.49, 285 |
| bc28cf94, 2 | 5.68 (2.12) | 12.70, 2.24, 29 | Timeout, 270 lost |
| | 6.11 (2.25) | 15.57, 2.55, 34 | Timeout, 269 lost |
| bc28cf94, 3 | 6.47 (2.27) | 13.96, 2.16, 30 | 37.57, 5.81, 247 |
| | 6.78 (2.43) | 15.47, 2.28, 31 | 40.06, 5.91, 246 |

The first row is not comparable. It directly followed the generation of the input, and its slow pass halved the rate of the replacements.
Without it, the median ratio at 5 replacements is 2.13 for 0.6.0 and 2.26 for bc28cf94, and the ranges overlap. At 15, 0.6.0 timed out in four rounds of five,
and bc28cf94 in two of six. All finished runs were near the timeout, so that shows no gain.

The earlier figures of 0.6.0 were 2.40, 1.42 and 1.68 at 5, and a timeout, 2.87 and 3.14 at 15. They came from a busy host, where the job without faults took 7.1 to 9.1 s.
That release has higher ratios here too, so they show no regression. Input on MinIO and the job of 69M rows were not measured again.
