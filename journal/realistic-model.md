# The realistic synthetic model

## Problem

The planted effects of `loans` give gains of 0.02 to 0.05, so a bound discards most candidates, and a benchmark on it
rewards optimizations that lending data does not. The reference for realistic data was a NumPy model with 12 latent
factors, effects of 0.1 to 1 percentage point and families of correlated features. NumPy cannot write 8 trillion cells.
The program needed the same model as a pure function of the row, at 0.2 to 0.3 ns a cell, with the same bits on every CPU.

## Normal variates

A feature is a function of three normal variates: the part that all factors share, its factor's own part, and its noise.

| Option | Cost | Decision |
|---|---|---|
| Three hashes a cell, each with an approximate inverse normal distribution | About 65 vector operations, against 20 for `loans`: an estimated 0.7 ns | Not built |
| Cache each batch's factors for its family | Needs state across columns, which files do not have | Not built |
| Read consecutive entries of a shuffled table of 4,096 normal quantiles, from a hashed offset for each stream and block of 256 rows | 3 loads and 3 multiplications, from 8 KB | Chosen |

In each row the streams' offsets are independent, so its variates are too. One variate has only 4,096 values, but a
weighted sum of three with coprime weights is dense: over 200,000 rows, more than 96% of a float column's values are
distinct, apart from its zeros and sentinels. Labels and treatments use a 64-bit hash of each row, so their noise has no
table structure. `exp` is the bit pattern of a float32, and the ratios' sigmoid is built from it. Both are monotonic, and
a tree depends only on the order of the values.

Nanoseconds a cell through `Dataset::read_numbers`, on one core of a loaded Zen 5 machine
(`input_benchmark --benchmark_filter=synthetic`; the mean, and the fastest iteration):

| Columns | AVX-512 | AVX2 |
|---|---|---|
| 200 features of `realistic` | 0.18, 0.17 | 0.26, 0.25 |
| 200 features of `loans` | 0.25, 0.23 | 0.55, 0.51 |
| Scores and label of `realistic` | 9.9, 8.9 | The same code |
| Scores and label of `loans` | 2.8, 1.6 | 3.2, 2.9 |

The scores and the label are plain loops. With 2,000 features they add 0.015 ns a cell, so they got no SIMD kernel.

## Gains

`euclidean` gains in units of 1e-6: the median of a level's splits, and their range.

The NumPy model's limit for infinitely many rows comes from a greedy tree on 200,000 rows in which each row's true effects
replace the sampled rates. The generator's rows are exact jobs with 15 bins. To be cheap, both use the least noisy amount of
each of the first 8 factors, out of 2,000 features. The two models draw different weights from a seed.

| Model, seed | Rows | Level 0 | Level 1 | Level 3 | Level 5 |
|---|---|---|---|---|---|
| Generator, 1 | 10 million | 18.4 | 20.5 (20.2 to 20.8) | 20.9 (9.6 to 88.4) | 126 (11.7 to 4,174) |
| Generator, 1 | 100 million | 13.3 | 13.0 (12.6 to 13.4) | 6.7 (4.5 to 10.4) | 9.5 (4.0 to 31.5) |
| Generator, 2 | 100 million | 15.3 | 11.3 (10.6 to 12.1) | 6.0 (4.8 to 11.5) | 8.8 (3.9 to 151) |
| Generator, 1 | 500 million | 12.9 | 11.8 (10.9 to 12.6) | 4.8 (3.6 to 10.6) | 4.0 (2.3 to 8.5) |
| Generator, 2 | 500 million | 16.3 | 9.7 (9.3 to 10.0) | 4.9 (2.3 to 7.0) | 3.7 (1.7 to 13.5) |
| Generator, 1, all 2,000 features in 4,096 bins | 4 billion | 12.9 | 11.9 (11.1 to 12.7) | 4.5 (3.0 to 8.7) | 2.9 (1.7 to 5.4) |
| NumPy, 1 | Limit | 18.7 | 8.5 (7.6 to 9.4) | 3.9 (2.5 to 7.9) | 2.4 (0.8 to 7.1) |
| NumPy, 2 | Limit | 17.3 | 7.7 (6.7 to 8.7) | 3.9 (2.4 to 6.6) | 2.4 (1.2 to 4.4) |
| NumPy, 3 | Limit | 15.1 | 12.2 (11.6 to 12.8) | 4.5 (2.9 to 6.7) | 2.7 (1.1 to 4.3) |

Noise adds to every gain, less as the rows increase. At 4 billion rows all 63 gains are from 1.6e-6 to 1.3e-5.

The models also agree where noise decides. Their own jobs on 1 million rows x 150 features, with the seeds 1, 2 and 3:

| Model | Parquet MiB | Leaves | Gain of the root, 1e-6 |
|---|---|---|---|
| NumPy | 454, 454, 475 | 28, 39, 30 | 81, 54, 50 |
| Generator | 475, 453, 451 | 25, 35, 28 | 41, 55, 79 |
