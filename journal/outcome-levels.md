# One path for the checks of labels, amounts and weights

## Problem

The checks were written for a label. With an amount they saw only y != 0, and with any sums they omitted the byte and joint checks. Of the 432
confounded or dependent tables of the tests, release 0.6.0 accepted 213 once the label became an amount, and 220 after a constant was added.

## Options

Only the last was built. The others were rejected by reasoning.

| What the checks see of an amount | Verdict |
|---|---|
| Nothing: any dependence of the treatment refuses | Safe, but refuses tables that a label passes, and cannot tell repeated customers from a frequent code |
| One label, y > median | With 80% zeros it is y != 0 again, and misses a drift in the size of the amounts |
| A random label with a probability that is linear in y | Needs a random number for each row, so a verdict would depend on row order. So would thinning by weight |
| Exact sums in every counter | The tallies, the SIMD scan and the sample of values all count small codes. Each would need a second version |
| A few levels, each with its mean (chosen) | A label is the case of two levels, so the same code serves both |

One step counts the amounts in up to 1,024 order-preserving bins, which need no edges. The cuts are greedy, and alternate between the variance of
the ranks and of the amounts. The share of the variance that the levels explain, in NumPy on 200,000 rows:

| Amount | 2 levels | 4 | 6 (chosen) | 8 |
|---|---|---|---|---|
| Normal | 0.64 | 0.87 | 0.93 | 0.96 |
| Lognormal, σ = 1 | 0.28 | 0.68 | 0.87 | 0.90 |
| The same in 10% of the rows | 0.35 | 0.76 | 0.89 | 0.91 |
| Lognormal, σ = 2 | 0.02 | 0.35 | 0.42 | 0.60 |

With weights, a tally adds n, w and w² in place of 1, and each grouping gets the propensity check. The joint check compares weighted mean scores.

## Wrong guesses

- I first kept weighted jobs strict, without the condition that an imbalance moves an uplift. 13 tests with repeated customers were then refused at a
  weight of 1, some of them although they passed `--independent-rows`. The counters now keep W and A for each level, which gives the weighted means and variance exactly.
  Propensities stay strict, because rows that contradict them are wrong whatever they predict.
- The faithful translation of that condition, against the standard error of the whole uplift, was [unsafe with outliers](bugs/extreme-amounts-hide-findings.md).
- Weights first lacked the test with pooled offers, and a pilot before a full rollout passed once in 30.

## Verdicts under transformation

`EXACTSPLIT_ALL_TRANSFORMATIONS=1 pytest` on `test_name_blind_checks.py`, `test_after_columns.py` and `test_exact_groupings.py` repeats 342 valid and 432
invalid evaluations. Release 0.6.0 refused the job itself, for its `check_columns`, in 2 and 32 of them.

| Transformation | False refusals: 0.6.0, now | False acceptances: 0.6.0, now |
|---|---|---|
| The label becomes an amount | 13, 0 | 213, 0 |
| Plus 1,000 | 13, 0 | 220, 0 |
| All weights are 1, or 1,000 | 13, 0 | 213, 0 |
| An amount minus 30, with the weight 0.25 | 13, 0 | 220, 0 |

`bench/evaluation_checks.py --first-seed 20000 --seed-count 30 --outcome KIND` gives these refusals of 30, by 0.6.0 and now. Its amounts are
lognormal, and its weights 1, 4 or 20, so both have less information than the label.

| Tables | Label | Amount | Shifted amount | Weights |
|---|---|---|---|---|
| Randomized | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| Ramp-up from 10% to 90% | 30, 30 | 16, 30 | 16, 30 | 15, 30 |
| Pilot, then rollout | 30, 30 | 19, 30 | 19, 30 | 17, 30 |
| Repeated customers | 30, 30 | 30, 30 | 13, 30 | 30, 30 |
| Weekends | 21, 23 | 9, 23 | 9, 23 | 8, 20 |
| Ramp-up from 40% to 60% | 14, 18 | 8, 13 | 8, 13 | 7, 11 |

Neither release refused any of 100 tables with true propensities, down to 0.0025, that follow 20 features and a text identifier, nor any of 100 that were sampled by their label.

## Weak ramp-ups

The label's gains come from two tests with fewer degrees of freedom: the control against all offers together, and a trend over the ranges at z² > 28.
The smallest tables have 3,000 evaluated rows, where a ramp-up from 40% to 60% has an expected z² of 40 in a perfect order, and less in the bytes of a date.
A lower limit would refuse randomized inputs with 2,000 columns more often than once in 5,000. A trend in each of the 96 byte groupings was not added, for the same reason.
Weighted rows have no test for a trend.

## Cost

CPU seconds of `evaluate` on 500,000 rows of 20 floats, 12 many-valued integers, 7 categories and a text identifier, with two threads, in three
alternating runs on a busy machine. The compiler also changed from GCC to Clang.

| Rows | 0.6.0 | Now |
|---|---|---|
| Label | 1.00 to 1.12 | 0.94 to 1.03 |
| Amount | 0.76 to 0.81 | 1.09 to 1.16 |
| Weights | 0.82 to 0.87 | 1.85 to 1.94 |
