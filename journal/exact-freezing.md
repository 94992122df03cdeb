# Exact freezing

## Problem

Bin edges are exact order statistics: 4,096 ranks in each of 2,000 columns, over rows that no worker holds together.
Freezing should cost at most 3 core-ns a cell on one machine, and about 8 core-ns a cell and 1.5 GB sent by each of 25
workers with 6.67M rows. Every worker replays every decision, and a repeated tile must return the same bytes under any
plan.

All figures are from a 32-vCPU Zen 5 virtual machine that ran other builds at the same time. One binary varied by up to
2x between runs. Pairs marked "paired" ran concurrently on one core and compare CPU time, which repeats within a few
percent. Commands: `quantile_benchmark` and `exactsplit manifest freeze`.

## First design: each shard fits its own buckets

Release 0.2.0 has it, and its last commit is bd20a92.

Values map to 64-bit keys. The state of a column is a list of key intervals that contain target ranks. In each round a
shard sends one `KeyHistogram` for each interval: counts in aligned buckets, at the finest resolution that leaves at most
L buckets non-empty. That histogram is a function of the multiset alone, so decisions do not depend on the layout. It
also needs no special case for few distinct values, a heavy value, a narrow range or a small shard: at full resolution
it is the list of distinct values.

- Partials carry the count between consecutive intervals, so the owner derives every rank and keeps no state. A decision
  holds only bucket positions: 4.0 bytes a target over all rounds for float32, and 9.5 for float64.
- A key is 2^63 plus or minus the magnitude's bits. A float32 then has 29 trailing zero bits, which the encodings omit,
  so shards of different types merge without agreeing on a width.
- L is sqrt(shard rows x max_bins) in round 1, 16 for each target in round 2, and 256 afterwards.
- Round 1 counts unsorted values in buckets that need no lookup table. Round 2 sorts only the values of buckets that
  overlap an interval (25% of a 1.67M-row shard), and the cache keeps those for later rounds.
- With one worker and one shard, or at most 65,536 rows, there is one round. If one shard covers all rows, its values
  are binned before they are freed. The round count is chosen from the cluster shape, not from the actual shards: choosing it
  from the shards would let two plans decide one step differently.
- So a job that begins as one shard of over 65,536 rows on one worker stays on one. When it grew to five, they sent all
  distinct values: 600,000 x 400 froze in 14 s with 303 MiB of traffic, against 0.6 s on one worker, and never finished
  under a test's repeated faults. Further rounds for every job that might grow would slow all one-worker clusters. A job
  with `local://` input must add workers, so it takes several rounds even on one.

### Options

Nanoseconds a cell for normal float32 values. "Single" is one 2M-row shard. "Rounds" is all rounds for shards of 1.67M
rows, four on each of 25 workers (6 workers in the paired runs).

| Change | Before | After | Kept |
|---|---|---|---|
| Sort each shard with vqsort (commit 7ca0bc9) | | sort 5.4 to 8.3, plus rounds 7.0 to 9.4 | no |
| Count buckets, and sort only the selected ones | single 5.5 to 7.9 | single 3.2 to 4.1; rounds 13.3 to 14.8 in total | yes |
| Prefetch the values while counters are incremented | count pass 1.14 | 0.79 | yes |
| Hash distinct values by their raw bits, and normalize -0 and NaN outside the loop | 2.8 | 1.5 | yes |
| Locate intervals with one SIMD scan instead of batched binary searches (paired) | rounds 9.3, 14.1, 13.6 | 8.3, 12.5, 12.2 | yes |
| Buffer one-byte tokens before appending them (paired) | rounds 8.3, 12.5, 12.2 | 8.2, 12.5, 12.0 | no |
| 16 and then 256 buckets a target instead of 32: 3 rounds instead of 4 (paired) | rounds 8.2, 12.5, 12.0 | 7.7, 11.7, 11.7 | yes |
| 64 instead of 256 buckets a target (paired) | rounds 7.7, 11.7, 11.7 | 7.9, 12.2, 11.7 | no |
| Twice the first-round and selection buckets (paired) | rounds 7.7, 11.7, 11.7 | 9.1, 14.6, 14.4 | no |
| Half the first-round buckets (paired) | rounds 9.4, 6.8, 7.3 | 10.7, 8.2, 8.6 | no |
| Bit-packed blocks instead of byte tokens (paired) | rounds 9.3, 6.8, 7.3; 306 KB a column | 9.4, 6.8, 7.3; 213 KB | yes |
| Select values with a bitmap gather instead of a flag in the counters (paired) | single 4.3, 2.6, 4.5 | 3.0, 2.0, 3.0 | yes |
| The same in round 2: two passes instead of one (paired) | rounds 8.1, 9.5, 7.5 | 7.8, 8.9, 7.3 | yes |
| Higher glibc trim and mmap thresholds (4 workers, 26.7M x 100) | 4.7, 3.8, 4.6 s | 4.1, 4.0, 4.1 s | no |

Wrong guesses:

- vqsort was expected to take under 2 ns a value. It took 5 to 8, and up to 11.7 with AVX2.
- Avoiding the sort gained little for several rounds at first, because finer buckets moved the cost into merging.
- Branch mispredictions were blamed for the cost of the byte tokens. The branch-free encoding takes the same time, and was
  kept only because it sends 31% less.

### Result

The final microbenchmarks, one run each: single 1.5 ns (1.9 with one value on 30% of rows, 1.0 with about 100 distinct
values, 3.6 for float64), and rounds 7.9 ns (13.5 for float64). One counter store a cycle in two passes would be 0.7 ns.

`manifest freeze` on `synthetic://` rows, at a load average of 27 to 56 on 32 vCPUs. CPU time covers the whole command,
generation and validation included.

| Rows x features | Workers x threads | Freeze phase | Core-ns a cell | Peak memory | Most sent by a worker |
|---|---|---|---|---|---|
| 5,000 x 2,000 | 1 x 16 | 0.4 to 0.6 s | | 97 MiB | |
| 26.7M x 200 | 4 x 2 | 7.7 s | 9.9 | 610 MiB | 27 MiB |
| 400M x 6, and 2 scores | 1 x 16 | 3.8 to 6.1 s | 11.9 to 14.8 | 2.1 GiB | |
| 1M x 2,000 | 16 x 1 | 8.6 s | 53 | 233 MiB | 204 MiB |
| 20M x 10, 65,535 bins | 2 x 2 | 3.3 s | 41 | 409 MiB | 9 MiB |
| 1 billion x 1, and 2 scores; 512 MiB limit | 1 x 4 | 21.9 s | 24 | 408 MiB | |

### Faster passes

| Change (paired) | Before | After | Kept |
|---|---|---|---|
| One-byte counters that carry into 32-bit ones, and the bitmap read by lane loads instead of gathers | single 2.58, 2.00 | 2.40, 1.81 | yes |
| Spread NaN and the most frequent bucket over 256 counters each (30% zeros) | single 2.41 | 2.16 | yes |
| Probe distinct values a vector at a time, without counting them in a single round (100 values) | single 1.38 | 0.39 | yes |
| All three | rounds 10.3, 11.2 | 10.0, 10.8 | |
| Count and select in one pass, in rounds 1 and 2 | rounds 7.5, 7.1 | 7.7, 7.3 | no |

We expected the last to save two of four reads of the values. In a 16-thread job on 20M x 100 its pass took 8% more
samples than the separate ones.

Bare loops (`histogram_benchmark --benchmark_filter=indexed`) take 0.40 ns for an increment among the 180,000 counters of
a 2M-row shard, and 0.22 ns for a load from a table of about the bitmap's size. Their sum confirms the limit of two passes.
The phase that reads, freezes and bins 2M x 1,000 values on 16 threads fell from 1.07, 1.01 and 0.93 s to 0.81, 0.90 and
0.81 s in alternating runs. That includes faster binning and reading.

Not tried: the selection pass of a single round could also write the bins of the buckets without a target. We estimate
5% of that job. It would have to guess which edges are equal before it sorts them.

## Second design: one grid for all shards

The first design took 102 s for 4 billion x 2,000 values on 600 two-core machines, longer than the tree. Each shard counted
its values twice, sorted a quarter of them and merged sparse histograms. All of that followed from having no common buckets.

| Round | A shard sends | Decision at 4 billion rows |
|---|---|---|
| Sample | Its part of at most 8,192 rows, chosen by row number | 35 bytes: a grid of 1.5 x sqrt(shard rows x max_bins) cells |
| Grid | The count of each cell (first pass) | 1.5 to 2.5 KB: the cells with a target |
| Subdivide | The counts in 16 parts of each such cell (second pass, which sorts their values: the candidates) | 2.2 to 2.4 KB |
| List | The candidates in the selected parts | 2.0 to 3.3 KB: the edges |

- The grid has 16 segments with their own cell width, so it fits in two registers. The most frequent value has a cell of
  its own and is never a candidate.
- If the sample has few distinct values, the second round hashes all values and usually finishes the column.
- The owner repeats Subdivide while many values remain and their number halves. List uses the first design's adaptive
  histograms, so any distribution terminates.
- Decisions hold no ranks, because the root sends each byte about 50 times. Ranks would add about 26 bits a target to the
  present 13. A shard keeps its cell counts for one step instead, and a thief returns them to the shard's member.
- Each step starts new columns and continues the others. By the limits in the code, 600 workers need 11 steps instead of
  about 70.
- The values of files are held until the last round and then binned, also when that spills earlier bins. The first design
  did so only if all bins fit in memory, and otherwise read the files again.

### Each change

| Change | Before | After | Kept |
|---|---|---|---|
| The shared grid, on 25 workers with four shards of 1.67M rows (paired) | rounds 8.0, 8.5; 212 KB sent and 16.6 KB decided a column | 3.0, 2.8; 178 KB and 8.3 KB | yes |
| The same on 16 shards of 62,500 rows (paired) | rounds 47, 40; 96 KB | 12, 10; 37 KB | yes |
| The same grid for one shard, so that there is one set of kernels (paired) | single 1.99, 2.10 | 2.38, 2.51 | yes |
| Overlap the selection pass's loads with the arithmetic of a later vector (paired) | single 2.38, 2.51 | 2.21, 2.45 | yes |
| Prefetch float64 values during the search, not the conversion (paired) | single 3.43, 3.34 | 3.35, 3.24 | yes |
| Find an interval's candidates from its cell's offset, not by a scan (shared core) | rounds 8.37, 8.65 | 8.11, 8.54 | yes |
| 32-bit counters instead of bytes with a carry (shared core) | single 6.07, 6.91 | 6.60, 7.35 | no |
| Compute the next batch's cells inside the increment loop (standalone probe, medians) | 1.40 | 1.33 | no: it cannot skip NaN and the frequent value |
| Gather instructions for the bitmap (probe) | 0.90 | 1.41 | no |
| Start 3M instead of 8M held values a thread in each step (4M x 100, 16 threads, 5 runs) | 0.20 to 1.33 s, 1,640 MiB | 0.22 to 0.33 s, 1,143 MiB | yes |
| Subdivide from 16 instead of 32 values a target | no difference in the profile | | no: one more round |
| Free a finished column's values only after all bins of the step are inserted (2 workers, 700 MiB) | page clearing 3.9% and 15.6% of samples | 1.1% | yes |

Figures marked "shared core" are wall times of three processes on one core.

Rejected by calculation:

- **Brackets from a sample**, to need only one pass. A sample of one eighth of 4 billion rows has a rank error of 1.8e-5.
  Brackets of 4.5 standard errors around 4,096 targets then hold 66% of all values.
- **Listing all candidates after the grid.** It saves a round, but an owner would receive about 150M float64 values.
- **Binning inside the selection pass** of a single round. The two passes are 9.1% and 7.7% of a job on 2M x 1,000 Parquet
  values, and we estimate a gain of 5%. Equal and widened edges would invalidate the bins.

Wrong guesses:

- We expected a pass to cost 0.4 ns. It costs 0.6 ns, and 0.9 ns on a busy core. Computing the cells is 40% of that.
- The segment encoding needs arrays in multiples of 64, not 16. Only the test with 200 workers noticed the over-read.

### Result

`manifest freeze`, 0.2.0 and then this design, with equal digests. One run each, at a load average of 40 to 60.

| Input | Workers x threads | CPU seconds | Peak MiB | MiB sent |
|---|---|---|---|---|
| `loans`, 5,000 x 2,000 | 1 x 6 | 0.47 to 0.50 | 92 to 73 | |
| `loans`, 1M x 500 | 16 x 1 | 23.7 to 9.6 | 121 to 157 | 586 to 249 |
| `loans`, 26.7M x 300 | 4 x 2 | 70.9 to 31.9 | | |
| `loans`, 400M x 6 | 1 x 16 | 21.8 to 10.7 | 3,047 to 738 | |
| `loans`, 20M x 10, 65,535 bins | 2 x 2 | 5.6 to 2.4 | 428 to 227 | 17 to 15 |
| Realistic Parquet, 2M x 1,000 | 1 x 16 | 7.5 to 4.8 | 347 to 251 | |
| Realistic Parquet, 48M x 120 | 1 x 8 | 43.8 to 17.5 | 1,052 to 1,126 | |
| Mixed-type Parquet, 2M x 300 | 4 x 2 | 10.5 to 4.9 | 207 to 497 | 109 to 67 |

The Parquet rows include faster decoding, which is the whole gain of the single shard.

On 25 two-core machines, 166,666,667 x 2,000 values of `loans` took 32.8 s without stealing and 33.5 s with it, against 73 s
for 0.2.0 in an earlier run. Steps of 0.7 s leave little to steal. The realistic model took 33.1 s. Freezing and binning
1.5M x 2,000 worker-local Parquet values a worker took 25.3 s under a limit of 1 GiB, and the tree read no input.

## Few rows on many members

10M x 50 realistic values on one machine, with two threads a worker. Means of 5 depth-3 jobs whose bins are cached, minus those of
the same job with a stored manifest.

| Workers | 1 | 4 | 12 | 25 |
|---|---|---|---|---|
| CPU seconds | 1.75 | 1.53 | 2.62 | 3.24 |
| MB sent | 0 | 17 | 41 | 67 |
| Messages | 0 | 550 | 2,040 | 4,440 |

On 25 workers, the passes and generation took 38% of the samples, work for each target 25%, and the kernel and libc 25%. Every member
handles 4,096 targets in each of three rounds, however few rows it has.

| Option | Result | Kept |
|---|---|---|
| On a cluster, tiles of four times the cost, and 32-bit sums where they fit | 1,150 messages, and 2.87 CPU seconds | yes |
| A fixed number of iterations in the search for an interval's candidates | 12% of a function that takes 4% | no |
| Each member freezes whole columns | Not built. It sends no counts, but files would be fetched and decoded twice, so only generated rows would gain | |
| Rice codes for the counts | Not built. They save a bit a cell, which costs about as much to send as to code | |
| 8 instead of 16 parts in Subdivide | Not built. We estimate that List would send what Subdivide saves | |

CPU seconds of whole jobs that freeze 10M rows on 25 workers, on a dedicated machine, in three alternating runs. They include all other
changes up to 8d7d5d3.

| | Depth 3, Parquet | Depth 3, generated | Cutoffs, Parquet | Cutoffs, generated |
|---|---|---|---|---|
| 0.3.0 | 8.9, 8.3, 8.0 | 6.8, 6.7, 6.8 | 0.42, 0.42, 0.41 | 1.19, 1.16, 1.19 |
| 8d7d5d3 | 7.0, 6.6, 6.8 | 5.7, 5.6, 5.6 | 0.39, 0.37, 0.38 | 0.68, 0.69, 0.65 |

Packed arrays (`integer_encoding`) were not merged with the segments' vertical packing. That rounds each array up to 64 bytes, and a
List partial has 128 arrays of about 50 elements. `ValueGrid` and `BinLookupTable` share their key arithmetic (`float_key.h`) and cell
lookup. What differs is the fit: equal mass from a sample, against separating known edges.

## Remaining costs

- The two passes and generation are 55% of the CPU time for `loans`.
- The grid has the resolution of float32. A float64 column of a narrower relative range, such as identifiers near 10^12,
  is sorted whole.
- Only the Sample and Grid rounds of generated rows can be stolen. With files, freezing waits for the slowest worker.
