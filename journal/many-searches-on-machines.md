# First and later searches on real machines

**Question.** One machine's workers share a disk, a page cache and a clock speed, and their traffic is free. On 25 separate machines, each with 2.5M x 2,000 rows in its own files,
what do a first search, `prepare`, later searches, concurrent searches and an evaluation cost against release 0.5.0?

**Answer.** The first search is no faster than 0.5.0's. A prepared search is about 2x faster, and one whose nodes were all counted before takes 2 s.
Sixteen searches at once have no more throughput than searches in turn.

## Setup

Commit e5883d6a against release 0.5.0. 62.5M x 2,000 realistic rows (seed 21) in 250 `local://` Parquet files, 8 treatments, depth 6, a stored inventory, and a manifest frozen from 2M generated rows.
Each of the 25 virtual machines has 2 AMD EPYC cores (Zen 4), 8 GiB, 15 GiB of files and `--disk-limit 8GiB`. Traffic passes through tunnels that use those cores. The store is one MinIO server.
The same first search took 40 to 50% longer after 20 minutes, in both releases, so compare only adjacent runs. Differences below 15% are noise.

Times are the report's `total_seconds`, and every run is listed. The client sees 0.3 to 1.7 s more, and up to 4 s more beside other searches.
Digests were equal in all comparisons: the default job, `euclidean`, one filter and one root split against 0.5.0, and one payoff and one regrown node against a search without reuse.
The other variants were not compared, and neither was the evaluation.

| Work | 0.5.0, seconds | e5883d6a, seconds | Result | Target |
|---|---|---|---|---|
| First search, 21 leaves | 51.1, 57.3, 70.9 | 48.4, 60.3, 72.7 | 0.95x | 1.5x |
| `prepare` | | 108.4 | 2.1x the first search, 1.35 bytes a cell | 1x, 1.4 bytes |
| A new filter, 17 leaves | 40.6 | 20.6 (another with 14 leaves: 18.8) | 2.0x | 5x |
| `euclidean`, 60 leaves | 43.4 | 23.1 | 1.9x | 5x |
| The default job, prepared | | 21.5, 18.0 | | |
| A fixed root split, 27 leaves | 35.7 (bins cached) | 27.2 (another with 25 leaves: 18.0) | 1.3x | |
| All nodes counted before: the same job, another payoff | | 1.7, 1.9 | | 2 s |
| A payoff that needs new histograms | | 7.7, 11.1 (the last without reuse: 24.4) | | |
| A regrown node at depth 3 | | 9.5, 7.0, 5.8 (the first without reuse: 16.7) | | 4 s |
| 16 root splits at once | | Over 331, or 20.7 each | Under 1.7x of 35.7 s each | 10x |
| First `evaluate`, client's time | Over 130 (timeout) | 32.2 | 1.8x a prepared search | 1x |
| High priority behind 20 searches | | 42.8, and 27.2 alone | 1.6x | 1.5x |

## The first search

Each run had restarted workers, an empty page cache and no blocks. Both releases take six passes by rows, read 16 GB and send 621 MB from each worker.

| In the order of the runs | New | 0.5.0 | 0.5.0 | New | 0.5.0 | New |
|---|---|---|---|---|---|---|
| Minute | 0 | 1 | 17 | 18 | 20 | 24 |
| Total seconds | 48.4 | 51.1 | 57.3 | 60.3 | 70.9 | 72.7 |
| Level 0 | 22.9 | 20.6 | 25.3 | 29.2 | 26.5 | 35.7 |
| Level 0, median member's tasks | 18.3 | 16.0 | 17.9 | 20.1 | 19.7 | 22.4 |
| Levels 1 to 5 | 23.1 | 27.4 | 28.7 | 24.6 | 36.2 | 29.7 |
| Levels 1 to 5, median members' tasks | 15.2 | 17.5 | 17.1 | 16.0 | 19.0 | 16.1 |

The median member's level 0 is 12 to 14% slower than 0.5.0's in all three pairs, which cancels the gain of the later levels. It now also encodes and stores 6.7 GB of blocks. That cause was not timed apart.

From `bench/time_table.py`, for the run of 48.4 s:

| Share of the machines' CPU time | Worker | Its kernel | Network, other | Host | Idle |
|---|---|---|---|---|---|
| Level 0 | 41% | 33% | 4% | 3% | 20% |
| Each of levels 1 to 5 | 39 to 53% | 7 to 9% | 11 to 22% | 6 to 10% | 14 to 32% |

So the kernel takes 45% of the worker's time in level 0, where the worker reads its files and faults in 5.5 GB of memory. A file has one holder, so no task is stolen.
In the run of 72.7 s, one machine lost 21 core-seconds to its host, and finished level 0 at 35.6 s, when 90% had finished by 26.5 s.

## `prepare`

It ran on restarted workers without blocks, sent 5.4 GB from each, and stored every block. A worker's threads spent 89 of 106 s in `input_wait`, and the median worker used 51 CPU seconds.
A second epoch began at 96 s, although nothing had failed: a worker reported `No such file or directory` for a file that only another worker holds. A holder reads such a file only after its request has timed out, or a block has vanished.
Requests were served in the order of arrival, so one holder's next reply could follow about 200 others' of 25 MB of input each, which exceeds the timeout of 30 s on a slow disk.
That cause is inferred, not reproduced. Peers now take turns, and `prepare` omits fingerprint sums that would need such a file. It [recurred](#the-release-candidate-on-100-machines) nevertheless.

## Prepared searches

In the first five, the sample and the guesses take 4.8 to 7.6 s, the pass by the guess's leaves 7.2 to 9.5 s, and each further pass 3.1 to 4.9 s. Every search that ran alone needed two or three passes.
In the filter's first pass, 55% of the CPU time is the worker's, 15% the network's, 10% the host's and 20% idle. Each worker sends 290 to 350 MB.

A pass for one regrown node takes 2.5 to 4.0 s, nearly as long as a pass for a whole level. Two of the three regrown nodes needed two passes.
The three payoffs raised one treatment's value by 1, 2 and 3. They reused 100%, 87% and 54% of their histograms.

## Concurrent searches

Seven of the 16 were admitted at once, and finished after 96 to 148 s. Three more finished after 156, 287 and 302 s. My timeout cancelled the other six at 331 s, when they reported 98 to 100%.
The seven took 60 s for their first pass, or 8.6 s each, against 9.1 s alone. The scan was shared: the median worker read 9.8 GB from its disk in that time, against 2.5 GB for one filter's pass alone.
But a job's own tasks took 6 s, against 5.4 s alone, so sharing the reads saved no CPU time. The machines were 21% idle, and 26% went to the network and the host.
Later passes were slower: 119 and 126 s for two jobs, of which one spent 70 s in `credit_wait` and 40 s in `thread_wait`.

Afterwards, `confounding` took 5 to 6 s instead of under 0.3 s in both searches with fixed splits that ran alone, and 9 s in the one behind the backlog.
The cause, from the source: below fixed splits no pass counts the root, so that step counts it for all features, unless their histograms are kept.
Both times of the high-priority search include it, and both are without reuse. The backlog was cancelled after that search.

## The release candidate on 100 machines

**Question.** What does commit 57b448d9 take on the cluster trial of 100 machines, against 0.5.0?

**Answer.** Every target that was measured is missed, except the blocks' size. The first search is 1.1x to 1.2x as fast, and later ones 1.9x to 2.5x. Concurrent searches have no more throughput than searches in turn.
`prepare` still starts a needless epoch, and the search after it did not finish in 90 s.

The setup is the one above, with 250M rows in 1,000 files on 100 machines (AMD EPYC, family 25, model 17: Zen 4). Times are the report's seconds, and every run is listed.
The client sees 0.5 to 1.3 s more for a search that runs alone. First searches alternated, beginning with 57b448d9, on workers that had run no job since their restart.
All digests of the default job, the filter and `euclidean` were equal in both releases. The payoff, the regrown nodes, the root splits and the evaluation were not compared.

| Work | Leaves | 0.5.0 | 57b448d9 | Result | Target |
|---|---|---|---|---|---|
| First search | 51 | 71.5, 71.3, 70.6 | 59.7, 57.7, 64.9 | 1.20x, 1.24x, 1.09x | 1.5x |
| `prepare`, without blocks | | | 112.2, two epochs | 1.6x of 0.5.0's first search, 1.34 bytes a cell | 1x, 1.4 bytes |
| Next, the default job without reuse | | | **Over 90 (timeout at 87%)** | | |
| Next, a new filter without reuse | 41 | 77.5 | 39.8 | 1.9x | 5x |
| Next, `euclidean` without reuse | 63 | 87.2 | 35.1 | 2.5x | 5x |
| Next, the default job: without reuse, and filling the histogram cache | 51 | | 26.4, 25.6 | 2.7x of 0.5.0's first search | 5x |
| All nodes counted before | 51 | | 2.9, 2.5 | | 2 s |
| Another payoff, which lacked 2 of 135,667 histograms | 52 | | 3.8 | | 2 s |
| A regrown node at depth 3 | 52, 50, 52 | | 16.2, 15.6, 15.2 | | 4 s |
| First `evaluate`, client's time | 51 | | 49.3 | 1.9x a prepared search | 1x |
| 16 root splits at once, with reuse | 48 to 58 | | Six finished: 134.4, 156.6, 158.4, 158.8, 159.2, 159.3. **Ten exceeded 330** | 26.5 s each for the six, and 55 s each by the timeout | 10x |
| The default job at high priority behind 20 root splits, without reuse | 51 | | 60.1, then 29.7 alone | 2.0x (2.3x of the earlier 26.4) | 1.5x |

| Miss | What the reports and the machines' counters show |
|---|---|
| First search | The slowest holder. Its tasks of the one pass take 39 to 47 s, the median's 19 to 20 s, and nothing can be stolen. The steps before the pass take 15 to 19 s |
| `prepare` | A worker's threads spent 75 of 108 s in `input_wait`, and each sent 4.4 GB. While blocks moved, the machines spent 15% in user code and 29% in the kernel, lost 14% to their hosts, and were 34% idle |
| Its second epoch | At 82 s a worker again reported `No such file or directory` for another holder's file, so taking turns did not remove that. No fault was injected, but one machine lost 62% of its CPU time to its host. The job wrote 829 GB for 673 GB of blocks, the median worker 8.5 GB against its limit of 8.6, and `unstored_bytes` was 43 GB |
| The timeout | Three workers sent 4.2 to 6.4 GB each, and the median 0.4 GB, while the machines were 76% idle. One of the three was that slow machine. Missing blocks are the probable cause: the next search still read 107 GB of input and wrote 41 GB of blocks, and the one after it none. A cancelled job has no report, so this is inferred |
| Later searches | The slowest member again: 16 to 24 s in the first pass against a median of 7 to 9 s, and the default job and `euclidean` stole no work. The sample and the guess take 6 to 7 s. The filter and `euclidean` need a second pass, of 7 and 10 s |
| All nodes counted | Fixed steps: 0.4 to 0.5 s for the guess, 0.7 to 1.1 s for the pass, and 0.6 s for the save |
| A regrown node | Two passes of 5.7 to 7.4 s, which together read 2.1 TB of blocks, against 1.6 TB for a whole search. The median member's tasks take 2.1 to 2.5 s of each |
| `evaluate` | No report was taken |
| Root splits | Memory admitted six, whose pass took 114 to 119 s, or 19 s each, as alone. In three of their reports, it had 67 s of `credit_wait`, 27 s of `thread_wait` and 8 s of counting. The machines were 39% idle. At the timeout, seven more were at 82% and three were queued. 0.5.0 was not run |
| High priority | The pass took 43 s against 19 s. Its slowest member counted for 32 s against 15, and the mean for 9.6 s against 7.8. The guess took 10 s against 5. Why that member was slower is not known |
