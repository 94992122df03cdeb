# Amounts, weights and propensities as integer sums

## Problem

Logged offers have unequal propensities, and their outcome is a profit. The counts refuse such rows, or with the checks off, give biased
estimates. The result had to stay exact for any layout, and jobs on counts had to keep their speed and bytes.

## Decisions

**Sums beside the counts.** A row's class is its treatment and whether y is 0. So validation, strata, routing, row minimums and the count kernel
run unchanged, and rows without an amount or a weight cost nothing more. The sum statistic wraps the count statistic. Replacing `ClassCounts` with one
type for both would have touched 121 files. Instead `TotalsView` converts from counts, and estimates throw if a job with sums passes none.

**One payoff table.** A payoff is linear in y, so an outcome is the payoffs (-cost, resolution - cost), and a weighted label keeps y = 0 or 1. The
prototype's y = c x label is no integer.

**A cell's value is its float64's shortest decimal.** The binary value would round the text 1.015 to 101 cents, and the text's own value
would differ between CSV and Parquet doubles of 17 digits. Only values near a tie use GMP.

**The propensity check differs from the prototype's** Σ (W_t - mean W)² / A_t. These faults follow from the formula, and were not measured:

| Fault | Change |
|---|---|
| A_t is 0 for a treatment without rows in a group | A floor from the root's A / W |
| With shares of 99% and 1%, the plain mean has the rare treatment's variance, which is divided by the common one's A: about 25 a group against a limit of 2 | The mean is weighted by precision |
| Rounding w shifts W by up to 0.2%, which is many standard errors on 10^9 rows | n² is added to the variance |

True propensities were never refused in 86 tables of the lender model, and their power 0.95 was refused in all 6 of 20M rows. The check also
replaces the confounding check for unweighted amounts, since that one asks whether a column predicts the label, and dense amounts all have the same.

**Bisection in place of a SIMD scan.** By estimate, bounding every candidate takes about 25 cycles for each bin and treatment, twice with missing values.
Ranges need only the extremes of the centered prefix sum S - μ W. Without centering, a dense amount's mean makes a range's bound useless.

**Lists and tables.** A table has 80 bytes a cell, so those of 32 nodes exceed every cache. The accumulator keeps the bins in the order of the segments, and
sums one table at a time. A segment with at most two rows a bin travels as its rows.

## Measurements

`bench/amounts.py --rows 6000000 --features 80`, one worker on 8 CPUs of a machine at a load of 50 to 120, medians of three. Seconds, and the ratio to the label:

| Criterion, leaves, mode | Label | 95% zeros | Dense and weighted |
|---|---|---|---|
| `auto`, 3 to 5, freezing | 1.47 | 1.66 (1.13) | 3.18 (2.16) |
| `auto`, 3 to 5, stored manifest | 1.28 | 1.24 (0.97; CPU time 1.17) | 2.88 (2.25) |
| `euclidean`, 40 to 45, freezing | 1.67 | 2.40 (1.44) | 4.73 (2.83) |
| `euclidean`, 40 to 45, stored manifest | 1.00 | 1.70 (1.70) | 4.31 (4.30) |

The targets are 1.3 and 3. The `auto` rows flatter the amounts, whose trees have one level less. The deep tree misses, and cached bins would
miss by more. With sparse amounts the excess is mostly for each histogram (clearing, decoding, prefix sums and bounds), which more rows would amortize.

In single profiles of the dense `euclidean` job, 64-bit cells for W, A, S and B cut the adding of rows from 8.9 to 5.4 CPU seconds. Reusing the
bins' memory came with a fall in page clearing from 3.6 to 1.0. Dropping the positions of dense rows was not measured by itself. Not built: one 64-byte SIMD addition for each row.

`bench/regret.py` on the lender model, with the default settings and 20M logged rows:

| `max_bins` | Regret by seed | Mean |
|---|---|---|
| 4096 | 12.73, 13.85, 13.19, 12.95, 14.32, 13.72 | 13.46 |
| 256, the last three seeds | 12.69, 13.31, 12.97 | 12.99 |

The prototype's 12.5 had 256 bins. None of 60 tables of 200,000 rows without an effect split, and none of 20 of 2M rows.
