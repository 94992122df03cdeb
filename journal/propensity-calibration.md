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

A log from which one treatment was removed has too few other rows, and 0.6.0 estimated its means correctly. So a stratum is omitted if its most precise treatment
[stands for more rows than there are](bugs/removed-treatment-refused.md), and the commands say so.

## Removed rows and omitted strata

At first, [any condition on the treatment, or one such stratum, skipped the whole test](bugs/calibration-skipped.md). The rejected options were rejected by argument.

| Option | Verdict |
|---|---|
| Skip the test if the condition removed a row | One stray row hides P(offer) |
| Count the removed rows in every bin, and drop the second pair of sums | The first pair has z² of only about 56 for 0.35 to 0.65 in 20,000 rows, and rows from outside the trial hide everything |
| Count each in its own bin, and let it excuse the 1 / p customers that it stands for (chosen) | Only those customers can break the second pair. Rows without a propensity below 1 excuse nothing, nor do rows that no treatment stands for |
| A histogram for each stratum | 16 KB for each stratum and treatment in every chunk |
| A second step over the remaining strata (chosen) | Costs a pass only if a stratum is omitted |

After a stratum with several treatments is omitted, the second pair is dropped. A small stratum of a 45/45/10 trial does not show the removal, and 0.45 + 0.45 would then be a contradiction.
A condition on the treatment [prunes no file](bugs/pruned-treatment-refused.md) of such a job.

The reference refused none of 90 tables with true propensities and a filter: 300, 1,000 and 10,000 rows, with a third treatment of 0.4% to 10%, in one segment, or with a probability for each row.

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
