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
