# Checking propensities without a feature

## Problem

Other libraries call P(offer) the propensity. In the control's rows it gave a confident false uplift, unless a feature happened to determine it.

## Options

Only the last was built. The others were rejected by argument.

| Test | Verdict |
|---|---|
| The propensity check on the column itself | The cell depends on the treatment, so true propensities fail |
| The same on P(treatment 1), derived from the cell | Only for two treatments, and 0.13 with 0.88 falls into different groups |
| Equal total weights, or equal Σ k (1 - p) | The signal is of second order in the spread of p. The tester's table has z of about 8 |
| A row with p implies (1 - p) / p rows of other treatments with at most 1 - p (chosen) | Holds for any number of treatments and for pooled strata. Its terms are small where a treatment is rare, so an absent rare treatment is no finding |

A log from which one treatment was removed has too few other rows, and 0.6.0 estimated its means correctly. So the test is skipped if the most precise treatment
[stands for more rows than there are](bugs/removed-treatment-refused.md).

## Measurements

Refusals of `run`, with one unrelated feature. P(offer) is uniform in the given range, and is written in all rows. Each cell has 10 tables, of 20,000 and of 200,000 rows.

| P(offer) | 0.6.0 | A tolerance of 3/512 | 1/512 unless cells have two decimals (chosen) |
|---|---|---|---|
| 0.05 to 0.35 | 10, 10 | 10, 10 | 10, 10 |
| 0.3 to 0.7 | 0, 10 | 10, 10 | 10, 10 |
| 0.4 to 0.6 | 0, 0 | 0, 4 | 8, 10 |
| 0.45 to 0.55 | 0, 0 | 0, 0 | 0, 0 |

None of 280 tables with true propensities was refused: 2 and 4 treatments, 2,000 and 200,000 rows, 2, 3 and 6 decimals, and negatives sampled at 1 in 20.

The last row remains a wrong answer. The signal falls with the square of the spread, and the tolerance for rounded cells does not. The bias falls only with the spread.
Finer bins would move that limit, but not remove it.
