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
