# A policy's value on logged rows

## Problem

Nightly rows come from yesterday's policy, with unequal probabilities. `evaluate` refused them, or with the check off compared
different customers. For a tree trained on a label, on 2M rows of the lender model, amounts without propensities gave a gain of
63.9 [58.2, 69.7] for a true 38.2. With them it is 44.0 [35.0, 53.1].

## Estimator

Each pool of leaves has a self-normalized weighted mean, as in training, and pools are weighted by their sampling weights k.
Differences share rows: the logged value uses every row, and with sampling on the outcome the pools' shares are correlated with their
means. So an estimate carries each row's first-order effect, as coefficients of w, w y, k and k y for each group and treatment, and a
difference subtracts coefficients. The variance then needs the five sums with w, the five with k, and three mixed ones. All are exact
integers, so the result does not depend on the layout. The margins are 0.99 to 1.04 times the jackknife's on 1,500 rows.

Not built, and so not measured: adding the variances of training's u, which ignores those correlations, and a doubly robust
estimate, which needs a model of the outcome.

A mean whose rows all have y = 0 would have no variance. Each mean therefore gets that of two more typical rows, which for a label
is near the rule of three. Coverage without that term was not measured.

## Coverage

`bench/interval_coverage.py`, for a policy of 9 leaves and 8 offers. Percent of the tables that were not refused:

| | 20,000 rows | 100,000 | 200,000, with a tenth of the declined offers |
|---|---|---|---|
| Tables, and those refused for a leaf without its treatment | 200, 11 | 200, 0 | 150, 2 |
| Policy | 96.8 | 95.0 | 95.3 |
| Policy - control | 95.2 | 94.0 | 94.6 |
| Policy - logged | 95.8 | 95.0 | 95.9 |
| Best single, first version | 88.4 | 75.5 | 84.5 |
| Policy - best single, first version | 89.4 | 84.0 | 87.8 |
| Best single, with Bonferroni's correction | 100 | 94.5 | 95.9 |
| Policy - best single, with it | 98.9 | 96.5 | 98.6 |

The wrong guess was that selecting the best treatment "favors it slightly", as the manual says of labels. Weighted amounts are so noisy that the
selected one is often the luckiest. The correction widens its intervals, and leaves the estimate biased upward. Both versions ran on the same seeds.

## Checks

Training checks only features. An evaluation checks every column, because the policy may ignore those that chose the offers. The propensity
check refused none of these 550 tables. The scan for repeated customers is kept, without its test for confounding, so each column is read twice:
2M rows of 37 columns take 4.9 CPU seconds, of which the estimates take 0.9. With a label, 1M rows take 1.4.

The roles are parameters, and not keys of the job, because those keys need format 2, which reads the cells of a format 1 policy differently.
