# Where the time goes at full size

**Questions that fewer machines cannot answer.** 600 machines share hosts and disks, form 25 or more row groups, and have a longer tail than 25.

1. How long does a search of 4 billion x 2,000 prepared cells take on 600 x 2 cores, and what is this hardware's limit?
2. Is the time spent computing, reading, sending, or waiting for the slowest machines?

## Setup

Only 500 machines were available, so **499 workers** had the full 4 billion x 2,000, which is 20% more for each than on 600. Each had 2 Zen 5 threads, 8 GiB
and 21.5 GB of blocks, of which about 4 GB stay in memory. The disks had room for 2% of second copies. The blocks were prepared from generated
realistic rows, because the Parquet does not fit, and are read with direct I/O. The host may have cached them. The 499 workers formed row groups of about 22.

**The limit is 3.7 s.** After the searches, every machine ran a probe at the same time. The median one read its blocks at 5.8 GB/s (the slowest 1.8), and
took 0.35 ns for an increment in the L1 cache on each thread (the slowest 0.79). So one pass needs 3.7 s to read 21.5 GB, and 2.8 s to count 16 billion cells. These overlap,
and everything else is taken as free.

## Before tuning (26e19a12)

| Job | Client's seconds | Digest |
|---|---|---|
| `prepare` | 149 by its report: 88 for the blocks (median member 43), and 57 for second copies, by a few members | |
| Default criterion, twice | **41.1, 41.1** | `5b0e67fa` |
| A new filter | 56.5 | `1be7441a` |
| `euclidean` in result format 1, which found no blocks and generated the rows | 49.1 | `25934893` |
| Release 0.5.0, default criterion, generating the rows | 46.8 | `5b0e67fa` |

So a prepared search took 11 times the limit, and was hardly faster than generating every row. Each job took one pass and one epoch, and a worker sent 0.4 GB.

The first default job, in seconds from each phase's beginning. I lost the traces, by returning the machines before I had checked the download. Phase times and thread shares
are therefore from the run report, and cover whole phases. Finishing times and CPU shares are from `bench/machine_monitor.py`, to about 0.3 s. For the sample and the pass, CPU shares end at the 90%.

| Phase | Seconds | Half | 90% | Last | Threads: count / input wait / peer wait | CPU: worker / its kernel / network and other / host / disk wait / idle |
|---|---|---|---|---|---|---|
| Start, validation, confounding | 4.2 | 0.2 | 0.2 | 3.5 | 1% / 1% / 97% | 2% / 1% / 3% / 3% / 0% / 91% |
| Sample | 2.1 | 1.3 | 1.5 | 1.8 | 26% / 22% / 50% | 22% / 22% / 4% / 5% / 3% / 45% |
| Guess, five steps. Task seconds | 10.1 | 4.8 | Lost | 9.7 | 44% / 5% / 50% | 27% / 6% / 8% / 4% / 0% / 55% |
| Pass | 19.3 | 16.2 | 17.7 | 19.0 | 78% / 4% / 17% | 54% / 14% / 11% / 6% / 1% / 15% |
| Cutoffs | 2.5 | 0.2 | 1.5 | 2.2 | 2% / 0% / 96% | 5% / 2% / 6% / 3% / 0% / 84% |
| Saving, and the client | 2.8 | | | | | |

**Why the last ones were last.**

- *Confounding and cutoffs* (6 s): more work. One holder in each row group counts a score for all 176M rows, while 95% of the machines wait.
- *Guess*: each step is about half work and half waiting. Every holder receives and indexes the leaves of 176M rows for a few columns, and the candidates are not spread evenly over the holders.
  Under the filter, about 20 members spent 3 s of each step on stolen tasks whose blocks they lacked, which made the guess 20.7 s.
- *Pass*: the machines were busy, at 1.9 core-ns a cell, and the tail was 1.3 s (4.6 s in the second run). Finishing times did not follow the probe's speeds (correlation 0.2). Of the last six,
  one or two had lost 13 to 18 CPU seconds to their host and half of their tasks to thieves. The others had read all their own blocks, so they were presumably thieves.
  In the last third, thieves fetched 200 MB a machine, probably anchors, and generated rows, which files on one disk would not allow.
- A new filter's pass begins with 3 s in which every holder receives 300 MB of anchors, and hardly counts.

So the pass needs less work for each cell, and the other 22 s need other coordination.

## After the first round of tuning (25b4df35)

The changes are in [the pass](prepared-pass.md), [the short steps](short-steps.md), [the pass's tail](pass-tail.md) and [stored anchors](stored-anchors.md).
These 499 machines were Zen 4, and slower: the median one read 4.1 GB/s (the slowest 1.8), and took 0.44 ns for an increment (the slowest 1.16). **So the limit is 5.3 s**,
and the two runs do not isolate the changes. Release 0.5.0 did not run here. 0.03% of the blocks found no room.

| Job | Client's seconds | Digest | GB sent by the median member |
|---|---|---|---|
| `prepare` | 253 by its report: 241 for the blocks, where the median member needed 62 and the slowest waited 204 for I/O. 8 for second copies | | 0.29 |
| Default criterion, counting all rows, three times | 49.3 (the first), **37.0, 35.8** | `5b0e67fa` | 0.23 |
| The same, with a worker killed during the pass | 40.1 | `5b0e67fa` | 0.26 |
| A new filter | 49.8 | `1be7441a` | 0.22 |
| The default job from kept histograms | **3.6** | `5b0e67fa` | 0.00005 |
| Another payoff, whose tree has new nodes | 22.1 | Not compared | 0.14 |

That is 7 times the limit. The run of 37.0 s, from `bench/time_table.py`, in seconds from each step's beginning. Shares end at each step's 90%.

| Phase | Seconds | Half | 90% | Last | Threads: count / merge and score / input wait / peer wait | CPU: worker / its kernel / network and other / host / disk wait / idle |
|---|---|---|---|---|---|---|
| Planning | 0.9 | | | | | |
| Validation | 0.3 | 0.1 | 0.2 | 0.2 | 0% / 1% / 0% / 99% | 2% / 1% / 6% / 5% / 0% / 86% |
| Confounding | 0.9 | 0.1 | 0.1 | 0.8 | 33% / 23% / 0% / 45% | 9% / 1% / 4% / 5% / 0% / 81% |
| Sample | 1.4 | 0.4 | 0.7 | 1.3 | 53% / 3% / 6% / 38% | 34% / 5% / 6% / 7% / 0% / 47% |
| Guess, sum of five steps | 12.3 | 6.1 | 7.9 | 12.1 | 61% / 1% / 8% / 30% | 39% / 3% / 9% / 7% / 0% / 41% |
| Pass | 18.0 | 15.3 | 16.4 | 17.8 | 89% / 1% / 4% / 6% | 65% / 10% / 7% / 8% / 0% / 9% |
| Cutoffs, two steps | 1.2 | 0.3 | 0.5 | 1.0 | 16% / 4% / 31% / 50% | 13% / 3% / 7% / 8% / 1% / 69% |
| Saving, and the client | 2.1 | | | | | |

**Why the last ones were last.**

- *Pass*: slower machines. Four of the last five lost 3 to 14 CPU seconds to their host, against a median of 1.3. Stealing keeps the tail at 1.4 s.
- *Guess*: its tail is 4.2 s here, 13.8 s in the first job and 12.6 s under the filter. Here the last members were slow machines, mostly other ones in each step. In the first job,
  one member waited 4 to 6 s for input in two steps. Under the filter, the last members of four steps were thieves, with 3 to 8 thread seconds of stolen tasks against 1 to 2 of their own.

**What stands in the way.**

| Cost | Measurement | Next design |
|---|---|---|
| The pass is CPU-bound | 1.8 core-ns a cell, against 0.44 for an increment in the L1 cache. A single worker on such a machine takes 1.34 | Tables that fit the L1 cache. Profile a holder of a wide row group, which no profile has covered |
| Each of the guess's five steps waits for the slowest of 499 | 6.1 s for the median, and 12 to 24 s in all | Fewer steps, or a second holder for the candidates. No theft without blocks in a step of seconds |
| `prepare` waits for its slowest disk | 62 s for the median, and 241 in all | The others now [take its column groups](pass-tail.md#a-slow-member-in-prepare) |

**Wrong guess.** On 22 machines the time outside the pass had fallen to 7 to 9 s, from which we estimated 11 s at this size. It is 19 s, because a step's slowest of 499 machines
is much slower than that of 22. A tail cannot be tuned on one row group.

## Release 0.6.0

**Questions.** What does the release take at full size, beside 0.5.0 on the same machines? Do the shorter pass, the rules for thieves in short steps and stealing in `prepare` hold
with many row groups? Do 40 billion rows give 0.5.0's digest, and does memory stay flat?

**Answer.** A search takes 30.5 to 31.9 s, and 39.9 s just after `prepare`. On the same machines, 0.5.0 takes 62.0 and 71.4 s while it generates its rows. The target of 18 s is missed.

Commit 57b448d9. 600 machines were refused again, so the setup is that of the first run, on Zen 4. The median machine took 0.44 ns for an increment, as in the second run. I dropped the blocks
before the disk probe, so I assume that run's limit of 5.3 s. 0.07% of the blocks found no room. Release 0.5.0 ran afterwards, not in alternation.

| Job | Client's seconds | Release 0.5.0 | Digest | GB sent by a member |
|---|---|---|---|---|
| `prepare`, to 1.34 bytes a cell | 223: 184 for the blocks, where the median member needed 62, and 29 for second copies | | | |
| Default criterion, counting all rows | 39.9 (the first), **31.9, 30.5, 31.3** | 71.4, 62.0 | `5b0e67fa` in both | 0.24, and 0.77 in 0.5.0 |
| `euclidean` | 30.3 | 58.9 | `9ecdb90f` in both | 0.24 |
| A new filter. The same after a holder was lost | 39.4, 41.2 | | `1be7441a`, as in the earlier runs | 0.26 |
| The default job, with a worker killed in the pass | 39.7 | | `5b0e67fa` | 0.27 |
| The default job from kept histograms | **3.9** | | `5b0e67fa` | 0 |
| Two other payoffs, with new nodes | 19.5, 18.3 | | Not compared | 0.14, 0.11 |

Every search without a fault had one epoch. `prepare` had two, because it evicted a member that paused or sent slowly. The run of 31.9 s:

| Phase | Seconds | Half | 90% | Last | Threads: count / merge and score / input wait / peer wait | CPU: worker / its kernel / network and other / host / disk wait / idle |
|---|---|---|---|---|---|---|
| Planning | 0.5 | | | | | |
| Validation, confounding | 0.5 | 0.1 | 0.2 | 0.4 | | 80% idle |
| Sample | 1.4 | 0.4 | 0.6 | 1.4 | 58% / 2% / 4% / 36% | 37% / 5% / 7% / 7% / 0% / 44% |
| Guess, sum of five steps | 9.3 | 4.9 | 6.3 | 9.0 | 57% / 1% / 7% / 35% | 46% / 4% / 10% / 7% / 0% / 33% |
| Pass | 18.1 | 12.7 | 14.0 | 17.6 | 84% / 1% / 6% / 8% | 64% / 9% / 8% / 6% / 0% / 13% |
| Cutoffs, two steps | 1.3 | 0.3 | 0.4 | 1.1 | 26% / 4% / 34% / 36% | 15% / 2% / 8% / 6% / 1% / 69% |
| Saving, and the client | 0.8 | | | | | |

Against the second run, the median member ends its pass at 12.7 s instead of 15.3, and its guess at 4.9 s instead of 6.1. But the pass's tail grew from 1.4 to 3.6 s. The last member's
threads waited 17.7 s for its disk, and the one before it had lost 10 CPU seconds to its host. The changes were not timed apart at this size.

| Cost | Measurement | Next design |
|---|---|---|
| The pass is CPU-bound | 1.3 core-ns a cell for the median member's own tasks. With its waits and stolen tasks, that member needs 12.7 s | Tables that fit the L1 cache, or row ids listed by bin |
| A stalled disk holds its running tasks | The pass's tail of 3.6 s, and 120 s of `prepare` | Run a stalled task again elsewhere, and take the first result. That needs room for second copies |
| Five steps of the guess wait for the slowest of 499 | 4.9 s for the median, and 9.3 in all | Guess two levels in one step, and let the pass skip the candidates |
| `prepare` gained little from stealing | No member stole for more than 10 s, presumably because the disks were full | More disk than blocks |

### 40 billion rows

20 features, 80M rows on each of 498 workers, the default criterion, and 64 leaves. All four jobs counted 40,000,000,000 rows, and gave the digest `115a0445`.

| Job | Client's seconds |
|---|---|
| Release 0.5.0, generating the rows on 499 new workers | 30.3 |
| Generating the rows | **44.8** |
| `prepare`, after that job | 17 |
| From blocks | 28.2, 24.6 |

So the first search was slower than in 0.5.0, in one run each. Each of its levels took about 1.5 times as long. It began seconds after the workers had dropped 11 TB of blocks, with full caches, and wrote new
blocks. I did not separate these causes. From blocks, the median member counts for 5 s in all, and the rest is waiting, of which 5 s were one member's input in the first level.
A member sent 26 MB. Its peak memory stayed at the 6.1 GB of the earlier jobs, so this run shows only that the limit held.

## Release 0.7.0

**Questions.** What does the prepared search take after this release's changes to plans, connections and the guess, beside 0.6.0 on the same machines? Does the new mark for slow disks
misjudge any of several hundred members?

**Answer.** Both releases take 26 to 28 s, so the target of 18 s is missed without any gain. No member was marked slow, and every job had one epoch.

Commit 282e28b0 on 499 Zen 5 machines, with the setup of the first run. The median disk read 3.65 GB/s (1.0 to 7.2), **so the limit is 5.9 s.** All blocks found room. Release 0.6.0 cannot use these blocks,
so it prepared its own and ran afterwards, not in alternation. All nine searches gave `5b0e67fa`, as in the earlier runs.

| Client's seconds | 282e28b0 | 0.6.0 |
|---|---|---|
| `prepare` | 113, of which the median member's blocks took 45 | 97 |
| Default criterion, counting all rows | 32.2 (the first), **27.6, 26.5, 26.3** | 31.7 (the first), 26.6, 26.0, 27.1 |
| The median member's tasks in the pass of the last three | 11.0, 10.8, 10.8 | 11.2, 11.2, 11.3 |

So the 31 s of the previous section came from slower machines. [The guess's histograms](guess-histograms.md) shorten the pass by 0.4 s, which the noise of the other steps hides.
A fifth search took 26.3 s by its report, and 29.9 with the download of its trace:

| Phase | Seconds | Half | 90% | Last | Threads: count / merge and score / input wait / peer wait | CPU: worker / its kernel / network and other / host / disk wait / idle |
|---|---|---|---|---|---|---|
| Planning | 0.6 | | | | | |
| Validation, confounding | 0.3 | 0.2 | 0.2 | 0.3 | | 78% idle |
| Sample | 0.9 | 0.3 | 0.4 | 0.9 | 63% / 2% / 4% / 30% | 39% / 5% / 10% / 5% / 0% / 42% |
| Guess, sum of five steps | 8.1 | 4.4 | 5.5 | 7.9 | 58% / 1% / 10% / 31% | 44% / 4% / 13% / 5% / 0% / 34% |
| Pass | 13.5 | 10.8 | 12.1 | 13.1 | 83% / 2% / 5% / 11% | 61% / 10% / 12% / 4% / 0% / 14% |
| Cutoffs, two steps | 1.8 | 0.3 | 0.5 | 1.6 | 22% / 7% / 34% / 37% | 13% / 3% / 9% / 3% / 1% / 71% |
| Saving | 1.2 | | | | | |

The last five members of the pass counted for 22 to 24 thread seconds, against the median's 20 with its stolen tasks. No disk stalled.

**What stands in the way.** The median member needs 16 s for the counting steps alone, and planning and saving take 1.8 s. So 18 s would need every step to end with its median member.
The tails add 8 s, of which the guess's five barriers are 3.7. [A holder's profile](holder-limits.md) has the kernels that failed to shorten the pass.
