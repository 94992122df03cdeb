# Exact ties

## Problem

No floating-point bound can discard a candidate whose gain is exactly 0 or exactly the best. In a balanced design that is
every candidate, and GMP takes 10 to 350 µs for each.

## Options

Nanoseconds a bin in `search_benchmark`, one run each on a busy machine. An ordinary `euclidean` node of the same size took
7 to 8 ns in those runs.

| Histogram | Criterion | 128-bit test of each candidate | Proportional class rows first |
|---|---|---|---|
| Equal rates in every bin | `euclidean` | 66 | 9.2 |
| | `kl` | 81 | 9.3 |
| | `payoff` | 58 | 9.0 |
| All treatments equal | `euclidean` | 98 | 3.7 |
| | `kl` | 131 | 4.3 |
| | `payoff` | 140 | 4.4 |

Both are kept: the test of each candidate covers features that are tied only in part. Duplicated columns have equal counts,
and need no arithmetic.

Whole jobs (262,144 rows x 100 features from Parquet, 2 cores, three runs of each criterion) took 0.40 to 0.92 s with all columns
duplicated, and 0.37 to 0.68 s with the same rows in every treatment. The ordinary `euclidean` job took 0.81 to 0.88 s.

## What failed

- The proportionality test compared each rate with the control's by cross-multiplication. Under `gini` the control may have no
  rows, and 0 / 0 then equals every rate, so a feature with a positive gain was skipped. It showed in 4 of 18,000 generated nodes.
- One case stays slow, at about 500 ns a bin: all treatments are exactly equal except for one row at each end (`plateau`).
  Every `payoff` gain is then positive and tied, and every `kl` gain is below the float32 margin.
