# The whole cost of a first search from local Parquet

**Problem.** With blocks and the counting order, a Snappy job whose bins exceed the memory was slower than in release 0.5.0. The aim was 1.5x faster.
It is missed: that job is now about as fast as in 0.5.0, and so is a job that freezes.

**Method.** Whole `run` commands under `perf record -e cpu-clock`, on 4 or 8 virtual cores of a shared Ice Lake, with the input in memory and one shared
disk that wrote 0.7 and read 1.0 to 1.7 GB/s. Trees and cutoffs were equal in all runs. Wall times of one program varied by up to 2x.

## Costs

CPU ns for each cell of the input, over the whole job, from one profile each. Realistic rows, `euclidean`, depth 6. *Spilling* is 3M x 600 with a stored
manifest on 2 workers x 2 threads at 1 GiB. It counts level by level, as does any job under 2^26 rows. *Freezing* is 2M x 400 in one process.

| Part | Spilling: 0.5.0 | Before | After | Freezing: 0.5.0 | After |
|---|---|---|---|---|---|
| Copy from the page cache | 0.66 | 0.69 | 0.69 | 0.78 | 0.83 |
| Snappy, and `memmove` | 1.00 | 0.86 | 0.79 | 1.51 | 1.46 |
| Counting the grid, and copying candidates | | | | 1.97 | 2.14 |
| Binning | 0.97 | 0.80 | 0.77 | 1.06 | 1.07 |
| Sorting into counting order | | 0.60 | 0.60 | | 0.58 |
| Fingerprint | 0.30 | 0.30 | 0.31 | 0.27 | 0.21 |
| Counter indices and increments | 2.04 | 2.34 | 1.87 | 1.34 | 1.16 |
| Selecting rows | 0.39 | 0.50 | 0.36 | 0.50 | 0.48 |
| Checksums of spilled bytes | 0.72 | 0.84 | 0.51 | | |
| Clearing new pages | 0.28 | 1.07 | 0.11 | 1.95 | 1.32 |
| All, with a long tail of symbols under 0.2 | 11.7 | 15.6 | 11.4 | 14.5 | 14.9 |

The changes below touch neither the increments nor page clearing. Those differences are noise from the host and the other hardware thread.

With zstd (1.5M x 300, mixed types, groups of 32,000 rows), libzstd takes 8.5 of 25 ns. The packaged 1.5.7 already runs its BMI2 and assembly loops, and a
job that counts level by level keeps the bins instead of decompressing again.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| Adjacent spilled blocks share one `preadv` or `pwritev`; no hole is punched for each at exit | System CPU s of the job | 6.1, 4.8 | 3.7, 3.8 |
| The same | Seconds outside the job's phases | 1.6, 2.5 | 0.6, 0.7 |
| XXH3 prefetches 4,096 bytes ahead instead of 320 | Ns a byte from memory, alone | 0.15 to 0.21 | 0.13 |
| That, and the reading thread verifies the block | Checksums, a cell | 0.84 | 0.51 |
| Rows are selected with vectors at any offset | Selecting, a cell | 0.50 | 0.36 |
| Later passes alternate between columns in memory and on disk | Seconds of levels 1 to 5, three pairs | 4.85, 4.63, 5.99 | 4.77, 4.26, 4.13 |

The last is within the disk's noise in two pairs. A sparse repair now bins a batch's runs in one call, which was not timed.

## The bottlenecks

- **Spilling is bound by the disk.** A level takes 0.8 to 1.0 s on 4 cores and 1.0 s on 8, but 0.35 s on 4 cores with all bins in memory. Both programs spill about as much.
  Without a disk (`--disk-limit 0`), 8 cores took 8.7 and 9.0 s, against 8.7 to 12.7 s with it, for half as much CPU time again.
- **The rest is flat.** No symbol exceeds a tenth of a job. One core reads memory at 0.125 ns a byte, which bounds the checksum and sparse selection.
  Two thirds of binning is the table lookup.
- **The order only repays its sort.** A forced guess's first pass took 7.1 ns a cell against 8.0 in 0.5.0, without page clearing. Its repairs from the input were 9% to 24%
  slower, because each column selects and gathers the offsets again.

## What failed

| Option | Result |
|---|---|
| Stop spilling once a job has waited 1 s and a tenth of its time for the disk, if the input is in the page cache | No gain at 512 or 256 MiB. The disk nearly keeps up with the first pass. The waits come in later passes, when everything is spilled |
| XXH3 with AVX-512 | 0.025 instead of 0.04 ns a byte in the cache, but 0.12 from memory |
| A forced guess at 3M rows | 14 s instead of 8 in both programs: noise refutes each of three guesses |

Estimated, not built: a permutation for each 128 rows that all columns share would halve the sort with AVX-512, for 1.25 bytes a row. Selecting candidates and
binning in one pass would save 6% of a job that freezes on one worker. Rebuilding a block from cached input whenever its read is late would use both the disk
and the idle cores, for up to a fifth of the spilling job.

**Wrong guess.** We expected the reader to dominate. Reading and binning are a fifth of the spilling job's CPU time.

## Second attempt

The aim is missed again, except for a part on Snappy. Whole commands on 16 idle Zen 3 vCPUs, with the input in tmpfs, `euclidean` and equal digests. The first
two rows have 8 workers x 2 threads at 1 GiB. Medians and ranges of 3 alternating rounds, in seconds. The commits also contain other work.

| Job | 0.5.0 | 672f1540 | 0.5.0, second series | 234025c2 |
|---|---|---|---|---|
| 12M x 600, Snappy | 10.3 (9.9 to 10.7) | **8.1** (7.7 to 8.6) | 9.4 (9.0 to 15.1) | **7.2** (7.1 to 7.5) |
| 12M x 600, zstd | 13.0 (12.9 to 13.3) | 13.3 (12.7 to 13.6) | 12.3 (12.0 to 12.5) | 13.3 (12.2 to 13.9) |
| Snappy with `--disk-limit 0` | 5.7 (5.6 to 6.6) | 6.5 (6.1 to 6.7) | | |
| 2M x 1,000 in one process, freezing | 1.32 (1.25 to 1.54) | 1.54 (1.45 to 1.58), first round | 1.33 (1.19 to 1.42) | 1.54 (1.42 to 1.63) |
| The same, bins cached | 0.39 (0.36 to 0.44) | 0.42 (0.41 to 0.43) | 0.38 (0.34 to 0.42) | 0.49 (0.46 to 0.52) |

Between the two commits, each of the last three levels in one process rose from 0.03 to 0.05 s. Kept histograms arrived then, and were not timed apart.
The first commit's later freezing rounds took 1.7 to 2.0 s: they found a stopped cluster's blocks on disk, and a temporary worker loads those again in every pass.

| Change | Its own gain, on a busy Zen 5 |
|---|---|
| [A sort plan](counting-order.md#a-plan-for-all-columns) | 0.45 to 0.20 ns a cell with AVX2, and 0.33 to 0.16 with AVX-512 |
| The cache's index uses open addressing | Lookups: 0.09 to 0.04 ns a cell |
| A column is described once, and a block in memory is looked up once for its prefetch | Not timed apart |
| A pass with large tables packs the input's bins, and counts them [by treatment](prepared-pass.md) | Not timed. Packing and unpacking cost about 0.15 ns a cell |
| The disk bypass | Snappy's levels fell from 1.3 to 0.8 s above. Before it, they had been slower than in 0.5.0 |

### The disk bypass

The Snappy job is bound by its disk, and is 1.8 times as fast without one. But zstd, few cores or uncached files need the disk, so no fixed rule is right.
`DiskBypass` sums the time that threads wait for blocks, beyond a share of what binning the input took. That credit pays for columns of shards that
the job then always bins from its input. It applies only to files in the page cache that this worker has read in this job, and from 256 MiB of bins.

| Tolerated and charged shares | Snappy: against 0.5.0, GB read | zstd: against 0.5.0, GB read, CPU s |
|---|---|---|
| 0.25 and 0.5 (672f1540, kept) | 1.28x, 64 | 0.98x, 43, 131 |
| 0.08 and 0.15 (234025c2) | 1.30x, 78 | 0.93x, 61, 166 |

I expected 1.25x for zstd from sharing the work between the disk and the cores. Neither setting shortened its levels, and I did not find out why.
Snappy stays behind `--disk-limit 0`, because the first pass still spills before any wait is known, and deleting the spill files takes 0.5 s at exit.
Comparing a measured decoding cost with a remembered disk rate before the first write should close that gap.

### What failed

**Binning while the candidates are selected** (f617bf01). A single-round freeze stored each value's 16-bit cell in the counting pass. One table then gave
the bins of the cells without targets, and the candidates were patched. With AVX2, the profile of freezing and binning fell from 2.6 to 2.1 ns a cell once, and by
0.1 another time. Whole jobs gained nothing on 8 or 16 threads. By estimate the array of cells raises memory traffic from 27 to 36 bytes a cell. It was reverted.

**What remains,** in ns a cell of a root pass from Snappy with AVX2: binning 0.50, counting 0.41, the copy from the page cache 0.30, Snappy and copies 0.39,
sorting 0.20, the fingerprint 0.15, packing 0.08 and nulls 0.08. Freezing adds two passes of 0.74. A level-by-level job gains nothing from the sort, and it is
the largest cost that 0.5.0 does not have. With zstd and AVX-512, libzstd takes 4.4 of about 10.

## Third attempt

Times in this section are from 8 vCPUs of a Zen 5 whose other cores and disk were overloaded. Digests were equal in all runs.

### The regression in one process

The kernels were not the cause: selecting and counting took as long as in 0.5.0. Two kinds of bookkeeping were, and both contend for locks.

| Cause | Share | Change |
|---|---|---|
| Each pass built three keys for a block, and took the cache's and the store's locks for them | 10% of a search from cached bins | `ResidentBlocks` keeps weak references by column, so a job looks a block up in one pass only |
| The lookup round searched the job's own histograms for those of other jobs, and pinned all parents under one mutex | About 24 ms before the last level | A group records whether another job has inserted into it. The index is hashed, and each column has its own mutex |

3M x 600 from cached bins, with AVX2 and without reuse. Medians of four searches, in milliseconds. The changes were not timed apart.

| Level | 0 | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|---|
| 0.5.0 | 166 | 115 | 112 | 108 | 89 | 59 |
| Before | 162 | 115 | 123 | 126 | 128 | 97 |
| After | 182 | 113 | 113 | 114 | 103 | 69 |

What remains is the parents' checksums, the sort (4% of a first search's CPU time), and about 30 ms more at exit, where one thread frees the cache's entries.

Turning `reuse_histograms` off for a temporary worker's only job gained nothing that the noise let us see, so it stays on. A refuted guess would lose its parents without it.
A temporary worker now keeps a stopped cluster's block in memory from its second read. That was not timed.

### Deciding before the first spill

A disk of 2.5 GB/s supplies a bin in 0.5 ns, and all threads of the machine share it. Temporary workers are all on one machine, so they know that thread count.
A column whose first read took less for each cell, which is 8 ns with 16 threads, is never spilled. It also gets no memory if the other columns fill that.

| Ns a cell of a column's first read, with counting | 10% | 25% | Median | 75% | 95% |
|---|---|---|---|---|---|
| Snappy | 1.8 | 3.1 | 3.9 | 4.7 | 8.4 |
| zstd | 2.5 | 7.8 | 13.8 | 18.3 | 24.8 |

So the costs of zstd columns differ tenfold, and the bypass by waits ignores that. Three alternating runs on 4 workers x 2 threads at 512 MiB, in seconds:

| Job | 0.5.0 | After |
|---|---|---|
| 3M x 600, Snappy | 5.2, 4.8, 4.3 | 3.9, 3.0, 3.6 |
| 2.25M x 600, zstd | 4.2, 3.9, 5.0 | 3.8, 3.7, 5.1 |
| 12M x 600, Snappy, on 8 workers x 1 thread at 1 GiB | 10.9, 10.0, 10.3 | 9.5, 9.0, 9.9 |

The last job took 66 CPU seconds instead of 47, and was bound by its 8 cores instead of the disk. Nothing was timed on 16 idle cores, where it should gain more.
The disk's rate is an assumption that was not tuned, and a much faster disk would make some of these bypasses a loss.

**zstd cannot reach 1.5x this way.** In one process, libzstd takes 5.0 ns a cell in both programs, half in Huffman decoding and half in sequences, which is 37% of the
job's CPU time. The copy from the page cache adds 1.0 and binning 1.1. Reusing the context saved 1.3 ns. The later levels wait for the disk in both programs.

## On 100 machines

**Questions.** Where does the first search of 100 x 2.5M x 2,000 `local://` cells spend its time? Should it keep its bins in memory, on disk, or not at all?
What do two holders gain? One machine cannot answer these: its workers share a disk, and their pages have been touched before.

**Answer.** With one holder, the job ends with its slowest machine, and is 1.0x to 1.3x as fast as in 0.5.0. With two it is 1.8x. Both miss their targets, 1.5x and 2.2x.

Realistic rows (seed 21) in files of 250,000, the default criterion, a stored manifest and inventory, and no blocks. Each machine has 2 cores and 8 GiB. Times are the
report's seconds, every run is listed, and digests were equal. The Zen 4 workers had first run a job of 10 s on other rows, which tells them the manifest and their speeds.

| Machines and build | Holders, rows, leaves, passes | 0.5.0 | This build | First pass: 0.5.0 / this build | Its median member's tasks |
|---|---|---|---|---|---|
| Zen 5, before the changes below | One, 250M, 51, 1 | 43.7 | 48.7, and 44.6 at `--memory-limit 2GiB` | 33.6 / 35.7, 33.4 | 16.6 / 16.0, 15.7 |
| | Two, 125M, 39, 2 | 69.8, of which 16 hashed the files after a restart | 45.3 | 41.3 / 30.2 | 18.5 / 17.2 |
| Zen 4, after them | One | 75.9, 73.9 | 58.4, 70.1 | 62.7, 59.7 / 47.3, 55.5 | 20.8, 21.3 / 19.8, 19.4 |
| | Two | 80.3 | **45.0** | 66.3 / 29.6 | 22.2 / 17.9 |

`replicate` wrote the first two-holder input, in three minutes. For the second, each machine generated copies for five others of its set of ten.

### One holder

**Wrong guess.** From [25 machines](many-searches-on-machines.md) we blamed page faults and block writes. But this job's guess is strong, so it writes only its candidates' blocks (0.6 GB),
and reads with direct I/O. The mean of four Zen 5 profiles of the pass, in core-seconds for 5 billion cells, against a roofline of 9:

| Counting | Snappy and its copies | Rice code | Binning | Sort, packing, fingerprint | Other user time | Tasks' kernel time | Network threads and tunnels | Lost to the host |
|---|---|---|---|---|---|---|---|---|
| 3.0 | 2.6 | 2.2 | 1.9 | 2.2 | 4.5 | 4.1 | About 7 | About 3 |

Counting fell from 6.2, and the sort took back a part. A third of the rest moves 860 MB of sums, which are near their entropy: 2.5M rows fill 2M counters a column.
The slowest machine needs 2.2 to 2.8 times the median's time, and one lost 14 core-seconds to its host. On Zen 4 the two slowest sent as much as the others, so the speed
that exempts a member from merging had apparently not identified them. Merging and receiving are about a fifth of such a member's pass, so that could not give 1.5x either.

### Two holders

| Cause | Change | Evidence |
|---|---|---|
| Thieves must be in the victim's grid row, and `replicate` scattered copies over all 100 workers | Copies stay in a set as large as a grid row, and a plan gives adjacent slots to workers that share files | Mean stolen seconds rose from 0.2 to 1.8, and the slowest member's tasks fell from 1.74 to 1.44 times the median's. Simulated passes with 12 slow members: 25.6 to 26.5 s before, and 17.4 to 20.8 after |
| A weak guess kept 3.4 GB of blocks in new pages: 8.7 of about 30 core-seconds | That pass and its repair use the disk alone | A worker's peak memory fell from 4.0 to 1.1 GB. The median member's repair rose from 0.7 to 2.8 s, and one member waited 17 s for its disk |

The two changes were not timed apart, and the machines differed. The next search pays for the pages instead.

Pairs would let a thief take whole tasks, but a lost holder would double its partner's rows. Letting thieves take parts of tasks before they are idle gained 5 to 10% in
the simulator. It was left out, because such eagerness [lost on machines](task-stealing.md). Copies that other tools have scattered still rarely help.

### One process

2M x 1,000 on 8 vCPUs of a busy Zen 5. From cached bins, the search now equals 0.5.0's: 0.48, 0.48 and 0.44 s against 0.51, 0.47 and 0.46. With freezing it is still slower,
by medians of 12 alternating runs 1.93 s against 1.73. The freeze accounts for 0.13 s, of which the sort is 0.05, the last four levels for 0.05, and the exit for 0.03.
Without `reuse_histograms` it took 1.86 s.
