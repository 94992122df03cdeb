# The cost of a prepared pass

**Problem.** [At full size](full-size.md) a 32-leaf pass took 1.9 core-ns a cell, against a budget of 0.8, and on the development machine 0.7 to 1.0.

**Question that one machine cannot answer.** Which instructions take the difference on machines whose L3 cache and disk are shared with others?

**Answer.** The largest avoidable part was cache misses. The tables of one column take 2 MB, and each stripe swept all of them for 262,144 increments: 4 to 8 bytes for each cell,
against 1.36 of bins. Counting a shard one treatment at a time took the pass on such machines from 1.70 ns (1.36 to 2.82) to 1.34 (1.15 to 2.25), in medians
of six alternating runs. So the budget is still missed.

*Machines* below had two Zen 4 threads. Each was a single worker with 100M x 93 realistic cells (70M for levels) and direct reads, which is one holder's shape.
*Local* is a busy Zen 5 whose times varied by 30%, so variants alternated within one process. Nothing was timed on Zen 3. All digests of a job were equal.

## The order of the counters

Ns a cell in a stand-alone loop with 32 leaves and 3% positives. Medians of 31 interleaved runs.

| Order | Local, tables in the L3 cache | Local, tables in memory | Machine, AVX2 |
|---|---|---|---|
| Stripe by stripe | 0.73 | 2.76 | 1.76 |
| The same, loading a treatment's tables first | 0.73 | 2.55 | 1.20 |
| Eight stripes of one treatment | 0.69 | 1.29 | 1.28 |
| The same, with a burst of prefetches | 0.66 | 1.16 | |
| The same, prefetching the next tables in the last quarter | 0.63 | 0.78 | |
| **The same, loading the tables first** | 0.65 | 0.73 | 0.99 |
| And computing indices between the increments | | | 0.88 |
| Two 32-bit tables, as a limit | | | 0.52 |

I had blamed the L1 cache, which costs only 0.06 to 0.08 ns on Zen 5. A whole local search shows no gain from the order while its L3 cache is quiet.
Runs of table indices now end exactly where the treatment changes, because a run across that boundary would miss in the other treatment's tables.

## Each change

| Change | Before | After |
|---|---|---|
| Treatment order: user seconds of the pass on three machines, twice each | 13.9, 13.8; 22.0, 17.2; 13.0, 11.1 | 9.8, 10.3; 11.0, 12.7; 9.8, 8.8 |
| One `io_submit` for a shard's blocks: system and interrupt seconds of a level on machines, median of 12 | 0.69 | 0.49 |
| The same: seconds of that level | 2.66 | 2.54 |
| Reading 8 shards ahead instead of 1: idle seconds of that level | 0.41 | 0.22. With 4: 0.34 |
| The same: its seconds, which is within the noise | 2.53 | 2.45 |
| Prefetching bins in the selection loop, local AVX2 ns: 8% / 40% / 80% of the rows | 0.24 / 0.33 / 0.53 | 0.17 / 0.33 / 0.50 |
| Aligning the mask once a chunk, local AVX2 ns: 8% / 40% | 0.25 / 0.35 | 0.24 / 0.33 |
| Indices between the increments, local AVX2 ns of a uniform column: root / 32 leaves | 0.37 / 0.48 to 0.59 | 0.34 / 0.45 to 0.54. None with AVX-512 |
| Bounds of sums without copies of structures: CPU seconds in 8M x 100 with 95% zeros, one run | 0.57 | 0.29 |
| Prefetching list indices: CPU seconds of that copy with dense amounts, single runs | 1.44 | 0.86, 0.95 |

A bin is now skipped from a fifth of the rows, not an eighth, because the interleaved loop cannot skip. That was not timed by itself.

## A holder of a row group

**Question.** What does a holder spend that a single worker does not? 22 Zen 5 machines with two threads each held 170M x 2,000 prepared cells, with
[scaled effects](short-steps.md), so that the guess had 32 leaves. Their pass took 1.48 core-ns a cell. They sent Rice codes, so they formed several row groups,
presumably two of 11, which is half the width at full size.

**Answer.** No single cost. Shares of one machine's time in the middle of the pass, from different clusters:

| | Before | After |
|---|---|---|
| Indices and increments, which now include unpacking | 46% | 57% |
| Unpacking, and calls for each chunk | 9% | 1% |
| Loading the tables, and now verifying them | 3% | 2% |
| Checksum | 4% | 5% |
| Lookups and allocation | about 7% | about 3% |

The kernel took 21% before, of which 3.4 points were the machine's memory monitor and 2.3 page faults of read buffers. Encoding, merging and scoring took about 5%.
No rows are selected unless the job has a filter. Outside that window, stolen tasks and waiting for peers take 15% of the pass, because a thief generates its rows.

| Change | Its own gain |
|---|---|
| The inner loop unpacks the bins, and takes whole runs | Local ns a cell, AVX-512: 0.79 to 0.72. AVX2: 0.76 to 0.74. None before I removed its spills and a multiplication for each group |
| Sampled overflow checks | 0.72 to 0.69, and 0.74 to 0.69 |
| A large task lists no segment | By the tree's counts, five listed segments of 500 rows sent many runs through the loop that skips rows. Not timed by itself |
| Reads of four shards at once, across files, and flat hash tables | See below |

Local figures are from eight copies at once on a loaded Zen 5, with uneven leaves and variants that alternate within a process. Seconds on the machines, in alternating runs with one digest:

| Build | Pass | A thread's counting and wait for input | Pass just after a restart |
|---|---|---|---|
| Before | 11.2, 10.6, 11.3, 10.6 | 9.0, 8.4, 8.9, 8.7 | 14.3, 15.5 |
| The first three changes | 10.8 | 8.2 | 13.1 |
| **All four** | 9.5, 9.8, 9.9 | 7.7, 7.9, 7.9 | 13.3, 13.0 |
| Also reading four shards of the next tile early. Not kept | 10.5, 10.0, 10.3, 10.6, 10.0 | 8.0, 7.9, 8.0, 8.1, 8.0 | 14.7, 13.8 |

So the pass takes 1.26 core-ns a cell instead of 1.41, and the budget is still missed. The last row ran later, when the guess was slower too. The wait for input rose from 0.4 to 0.9 s, and
the disks are now 60% busy, so they would limit a pass at about 0.8 ns. Neither Zen 3 nor Zen 4 was timed.

**Sampled checks.** In a stand-alone loop on busy cores, an increment with a branch on its flags takes 0.68 ns, and one without 0.53. With a check of every eighth it takes 0.54.
That check moves 128 rows to the overflow log if the counter's sign bit is set. A counter wraps if 128 increments in a row miss it, which has a probability of 4e-8 for random rows, and
is certain for some periodic ones. So the tables of a treatment are summed before and after each shard. If rows are missing, the shard's increments of that treatment are undone, and the column continues with all checks.

These failed in the same loop or in the microbenchmark:

| Attempt | Result |
|---|---|
| Collecting the carries with `adc`, and one branch for 32 increments | 0.66 to 0.68. The cost is the dependence on a cache miss, not the branch |
| A sampled check without a branch | 0.59 |
| Prefetching each counter | 0.66 to 0.68 |
| Tables of four leaves, which fit in the L1 cache | 0.47 with all checks and 0.36 with none, before the cost of partitioning. I estimated that at 0.13 with AVX-512, and did not build it |
| Skipping a bin only from 55% of the rows if there are many leaves | 2% less with AVX2 and 32 leaves, and 4 to 6% more with 4 nodes |
| Unpacking in the inner loop for small tables too | At most 2% |

## What remains on a single worker

One profile each on a machine, before the changes for a holder, in core-ns a cell.

| | 32 leaves | Level 2 |
|---|---|---|
| Indices and increments | 0.70 | 0.34 |
| Loading the tables | 0.04 | |
| Selecting rows | 0.08 | 0.08 |
| Unpacking | 0.06 | 0.04 |
| Checksum, which also fetches the block from memory | 0.07 | 0.07 |
| Operating system: reads, switches and page faults | 0.14 | 0.07 |
| Idle, or taken by the host | 0.06 | 0.02 |
| The rest: lookups, segments, encoding, scoring, and calls for each chunk. None exceeds 0.02 | 0.21 | 0.15 |
| Total | 1.36 | 0.77 |

## What failed

Local ns a cell in stand-alone loops, against 0.58 for 32 leaves without positives.

| Attempt | Result |
|---|---|
| Partitioning by `vpcompressw` into 4 or 8 groups of leaves that fit in the L1 cache | 0.65, 0.72 |
| 16-bit counters without the overflow branch | 0.56 on one thread, but 0.66 against 0.59 on four. For the root they gain 15% on Zen 4, and [lose 40% on Zen 3](counting.md) |
| 8-bit counters without the branch, which needs a pass that finds the wraps | 0.49 locally, but only 6% on machines. Not built |
| Non-temporal prefetches of bins, or one load for each index | No change |
| Reusing the memory of the overflow log | No change in a local search |
| Never skipping a bin with 31% of the rows | The root takes twice as long |

**Sums still miss their targets.** From cached bins, 8M x 100 took 2.2 CPU seconds with a label, 4.8 with 95% zeros and 14 with dense weighted amounts, for different trees.
Adding a dense row takes 2.1 ns and a third of that job. Prefetching its arrays or cells changed nothing. Two vector additions take 1.6 ns, and one, which would need
narrower sums, 1.2. Neither was built, because the job would gain at most 14%.
