# Synthetic data

## Problem

The full-size job generates 8 trillion cells, and regenerates those whose bins do not fit in memory at each level. So a
cell must cost a fraction of a nanosecond, for any list of rows, with the same bits on every CPU. The labels must also
make the search grow a full, balanced tree: if noise wins at the lower levels, it cuts off tiny children, and sibling
subtraction makes the benchmark unrealistically cheap.

## Hash

A cell is one 32-bit hash: the row times a multiplier of the column, then two xorshift-multiply rounds. The low byte
selects missing and frequent values. Skew costs nothing, because a triangular integer is used as the bits of a float32.

Variants of the AVX2 loop in a standalone probe, on a shared Zen 5 machine, best of 30 in each of two runs:

| Variant | ns a cell | Decision |
|---|---|---|
| As above | 0.36, 0.38 | Chosen |
| Hash and shape in two passes, to shorten the dependency chain | 0.34, 0.31 | Interleaving does the same, see below |
| No check for a carry into the upper half of the row number | 0.34, 0.32 | Not adopted: it needs a second path for batches that cross 2^32 |
| No carry check and only one round | 0.26, 0.25 | Rejected, see below |

The guess that one round suffices was wrong. Over 2,000 columns of 250,000 rows, the chi-square statistic of 4,096
equal bins was up to 52 standard deviations too high, and that of pairs of columns up to 39. With two rounds the maxima
are 3.6 and 3.3, as for random data.

The Highway kernel takes 0.31 to 0.44 ns a cell with AVX2 and 0.16 to 0.23 ns with AVX-512 (without and with missing
values; `input_benchmark`), and up to 0.75 and 0.38 ns while other programs loaded the machine. A list of rows costs the
same as a range.

Interleaving the hash steps of 8 vectors later took a list of rows from 0.23 to 0.31 ns down to 0.18 to 0.21 ns with
AVX-512, and from 0.43 to 0.58 ns down to 0.37 to 0.47 ns with AVX2 (both builds simultaneously on one core).

## Planted effects

Equal additive effects at six levels can be at most about 3 percentage points each, with 10% positives. By an estimate,
not a measurement, that is below the best of millions of noise candidates in a level-5 node of a 2M-row job. So each
split instead multiplies an effect by about 1.5 in one child and 0.5 in the other. The directions alternate over the
treatments in order of effect size, so that no branch ends with only small effects.

On 1M rows and 30 features the search finds 127 nodes, all split on planted features, and the smallest child has 41% of
its parent. The planted features are spread over the whole width, so that the winners come from different tiles.
