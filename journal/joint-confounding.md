# Confounding that no single column shows

## Problem

With treatment and label both driven by the sum of 200 independent features, each feature passed the confounding check,
and `report` certified an effect that was 0.

## Design

Summing the columns' statistics would need their correlations. Instead each row gets a score, and the treatments are
compared on it. The variance of that one number is observed, whatever the correlations are.

A score sums, over the columns, the mean residual of the row's group. The outcome score uses the label minus the rate of
the row's stratum and treatment. The propensity score uses being treated minus the stratum's treated share. A group is one
of 8 ranges, or one text. Its row count is raised by 1/64 of all rows, so that rare values give no heavy tail.

The row's own residual is left out. Fitting on half of the rows would do too, but a split by position makes a refusal
depend on row order. On the test's `draw_heterogeneous` rows (60 seeds, in NumPy), z had the mean 2.8 with the own
residual, and 0.2 without.

It takes a second read of every column, so `run` does not apply it. Finding a number's group with the SIMD binner
instead of a scalar search took `evaluate` from 6.2 to 4.5 CPU seconds (5M x 100 values, medians of three).

## Power

Refusals of 20 seeds, with the treated share sigmoid(s) and the positive rate sigmoid(0.8 s - 3), for the standardized sum s:

| Variant | 2,000 rows | 3,000 | 5,000 | 10,000 | 30,000 |
|---|---|---|---|---|---|
| Outcome score alone, own residual removed in full | 0 | | 0 | 6 | 20 |
| Both scores, the propensity's bias above 1/4 and its correlation at z > 3 | 9 | | 20 | 20 | |
| Bias above 1 | 0 | 5 | 20 | 20 | |
| Bias above 1/2 (chosen) | 10 | 20 | 20 | 20 | |

The first guess, that the outcome score suffices, was wrong: a few hundred positives cannot estimate 1,400 effects.
Centering also cancels a part of the own residual, so removing all of it biased the correlation with the label downward.
The two changes were not measured separately.

The bound has a price. In the real loan offers, the share of letters without a photo is 19% to 36% depending on `race`,
which barely predicts the label. With that treatment the bound of 1 passes, and 1/2 refuses. Strata on `race` resolve it,
but the error cannot name that column. Four other treatments of those offers passed the bound of 1/4.

## Calibration

`EXACTSPLIT_SEED_COUNT=600 pytest -rP tests/integration/test_joint_confounding.py -k under_1` runs `evaluate`, with all
its checks, on randomized inputs of 3,000 rows and 200 features:

| Scenario | Refused of 600 |
|---|---|
| Independent features | 0 |
| Correlation 0.9, 10% treated, a large effect | 0 |
| An effect only on rows with rare categories | 0 |
| Twenty treatments of 15 rows, and skewed scores | 0 |
| A control of 30 rows, and skewed scores | 0 |
| Four strata with 20% to 80% treated, correlation 0.5 | 0 |

None of 3,600 bounds the mean rate below 1 in 1,200 with 95% confidence.
