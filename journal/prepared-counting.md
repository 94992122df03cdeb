# Counting prepared blocks

**Problem.** With bins in memory, unpacking, selecting and incrementing were 67% of a search of realistic 3M x 600. On a grid a task
also counts up to 160M rows into one table, and every holder builds every row's table index in every step.

All figures are from an Ice Lake at 2.8 GHz whose other cores and hardware threads were busy compiling. A thread there issued about
two instructions a cycle and read 4 to 5 GB/s, and one program's time varied by 20% between runs. Nothing was timed on AMD.

## The order of rows

Nanoseconds a cell in a stand-alone AVX2 loop: 48M rows, 4,096 bins, 32 leaves, 8 treatments, 2% positives. Medians of 9 interleaved runs.

| Order | 8-bit counters |
|---|---|
| File | 2.61 |
| Treatment, within 16K / 64K / 256K / 1M / 4M rows | 2.11 / 2.02 / **1.67** / 1.63 / 1.54 |
| Treatment within 1M, with one byte of state a row instead of two | 1.59 |
| The same with a prefetch of each counter / with 16-bit counters | 1.71 / 2.35 |
| Class within 1M | 1.46 |
| Class and leaf, as a limit | 1.24 |

Class order would tie blocks to a label for 10%, so blocks are sorted by treatment, and positives stay in the same
loop. The loops know nothing of the order. Tables are numbered by class, and each run of 4,096 counted rows has a base table and
offsets, which take one byte if they fit. The bins' layout did not change: by the generator's mix it takes 1.33 bytes a cell.

## Changes

Microbenchmark means `counting_benchmark`. For *in the job*, each task of the 3M x 600 search chose a variant at random and timed its
columns. That resolves 2%, where alternating whole programs resolved nothing.

| Change | Its own gain |
|---|---|
| Prefetch the next bins between the increments, not in a burst | In the job, ns a counted cell: 2.49 to 2.02 below the root, and 1.08 to 1.05 at the root |
| Eight copies of the counters of a column with at most 128 bins | In the job, such columns: 0.95 to 0.74 at the root, and 1.29 to 1.13 below. Treatment order had made their increments wait for each other |
| 32-bit counters for one node, without the overflow branch | In the job 1.08 to 1.05. Zen 3 had shown [0.64 to 0.44](counting.md). With two nodes they lose 6%, and in file order the job lost 6% |
| One `pmaddwd` of (bin, table) pairs for 32-bit indices, whose sign marks skipped rows | Computing indices against incrementing, 32 leaves: 0.21 to 0.10 with AVX-512, and 0.40 to 0.14 with AVX2 |
| A table for every segment, if all fit | Listing by a share of the rows would list segments of 40,000 rows in a row group. Listing 4% of the rows took 13% of the time |
| Segments by byte shuffles, and one load for a table index and its row count | See below. State falls from 2.1 to at most 1.15 bytes a row |
| Keys are decoded one block at a time, and planes by runs | No buffers of 2 bytes a row. The gain in time is within the noise |
| A hash index in the cache, and no `{:.32}` in block keys | Six lookups for each block took 20% of the job, and now about 6% |
| Packed instead of Rice codes with one row group | Rice codes were 6% of the job on 8 workers |

The microbenchmark in ns a cell, counted or not, before and after. It has 2M rows in treatment order and the realistic mix of columns,
and includes encoding. Medians of three or five alternating runs. Another series gave 1.00, 1.04 for the root with AVX2.

| Case | AVX-512 | AVX2 |
|---|---|---|
| Root | 0.98, 0.71 | 1.09, 0.84 |
| 4 nodes with 35% of the rows | 0.60, 0.52 | 0.77, 0.68 |
| 32 leaves | 1.62, 1.47 | 1.68, 1.64 |
| 32 leaves, 80% of the rows | 1.50, 1.32 | 1.60, 1.52 |
| 32 leaves in file order | 2.16, 2.10 | 2.16, 2.28 |
| A repair of 5% of the rows | 0.35, 0.36 | 0.43, 0.49 |
| Segments, ns a row: 35% of the rows / 32 leaves | 2.9, 1.5 / 5.8, 2.9 | 2.8, 1.9 / 5.8, 3.5 |

So a 32-leaf pass went from 2.16 in file order to 1.47, mostly through the order. Column sums add 0.2 ns a cell, or 0.3 with AVX2.

## The whole search gained little

CPU seconds of the cached 3M x 600 search, with equal digests. Medians and ranges of five or three alternating runs.

| | Before blocks | After |
|---|---|---|
| One worker with 4 threads, `euclidean` | 7.5 (7.0 to 9.0) | 7.6 (7.5 to 8.0) |
| The same, default criterion | 3.9 (3.8 to 4.1) | 3.7 (3.6 to 3.8) |
| 8 workers with 1 thread, `euclidean`, still with Rice codes | 15.5 (14.6 to 16.0) | 12.7 (11.7 to 13.2) |
| The same, default criterion | 7.4 (6.8 to 7.9) | 6.5 (5.4 to 6.7) |

I expected 1.5x from the root's microbenchmark. But level by level, few counters are live even in file order. An increment alone takes 0.69 ns here, and
a level below the root costs 0.3 ns a cell for reading the bins, which is the memory's rate. Block lookups consumed what the loops gained.

What failed, in the job: a load, an addition and a store instead of one instruction (8% slower, although 12% faster alone), one load for each
index, prefetching the row mask, prefetching further ahead or into the L1 cache, gathering through the L2 cache, and skipping a bin with 3% of the rows.

## The guess

The sample now takes whole stripes, because a block is read whole: 3.9% of 4 billion rows instead of 3.1%. The guess keeps its five steps
and its candidates. These were considered and not built:

- **Guessing from a sample, or several levels a step.** A guessed split must equal the winner to the bin. A near miss changes the rows of
  every node below it, and a repair reads all blocks again.
- **Fewer candidates.** [The earlier logs](speculation.md) show more repairs for each rule that saves work.
- **Level by level if the blocks fit in memory.** By the costs above it takes 0.71 + 5 x 0.52 = 3.3 ns a cell. A right guess takes about 2.1, and one
  with a repair of a third of the rows about 3.2. So memory does not change the choice: noise does. On 24M x 60, where all
  three guesses were refuted, forcing it took 20 CPU seconds against 8. The limits of 2^26 rows and 400 features stay.

Next: the disks are idle during four of the guess's steps, and could read the pass's first blocks. A bit mask for a column's frequent bin would
make realistic blocks an estimated 7% smaller.
