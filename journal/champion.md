# Champion and challenger

Nightly retraining on constant effects kept changing customers' offers. Two evaluations cannot decide between two policies:
their intervals include the noise of all rows on which the policies agree.

## The estimate

| Option | Result |
|---|---|
| A group for each pair of an old and a new treatment | Not built. Two similar trees differ in small sets of rows, and one set without a row of its treatment makes the sum undefined. It needs T³ counters. |
| Inverse probability weights | Not built. The probabilities are unknown, and `evaluate`'s intervals could not be reused. |
| Group the changed rows once by old and once by new treatment | Chosen. A changed row got at most one of the two, so the means come from disjoint rows, and `IntervalEstimate` applies. |

A group can still lack its treatment. Its payoff is then bounded by the rates 0 and 1, and the bounds add linearly. That
hardly affects a group of a few rows, and prevents promoting an offer that the holdout never tested.

Coverage in `ValueDifferenceTest`: 2,000 trials, 4 treatments with payoffs, 2 strata with different probabilities, rates
mostly of 2% to 20%, and two groups with 0.1% of the rows. Each side should miss in 2.5%.

| Rows | Interval above the truth | Below it | Coverage |
|---|---|---|---|
| 1,000 | 1.85% | 0.35% | 97.8% |
| 5,000 | 2.6% | 1.5% | 95.9% |
| 20,000 | 2.65% | 2.75% | 94.6% |

`--require-improvement` exits with 4, not 2, so that a script can tell "keep" from "these rows are confounded".
The first version recognized training rows only by their counts or files. A DataFrame has no such files, so a forgotten
holdout filter could promote a challenger. An improvement of unknown overlap now costs one more job, which looks for the
training rows in the input.

## The nightly recipe

The recipe of docs/steering.md on `generate --model realistic`: 4 treatments, 20 features, 200,000 rows a day, depth 4, the
default criterion. After 30 stationary nights, the order of the treatments is reversed, so that the control is best.
Values are the champion's minus the control's on 4 million other rows: ±0.0006 for rates, about ±0.1 for payoffs.
"Unguarded" counts the nights on which always promoting changes over 10% of the offers.

| Objective | Seed | Unguarded | Replacements | Nights of replacement after the reversal | Value before | Reversed | After 10 nights |
|---|---|---|---|---|---|---|---|
| Rate | 1 | 3 | 0 | 2, 8 | 0.0073 | -0.0073 | -0.0005 |
| Rate | 2 | 0 | 0 | 2, 10 | 0.0067 | -0.0067 | 0 |
| Rate | 3 | 4 | 0 | 2, 10 | 0.0066 | -0.0066 | 0 |
| Rate | 4 | 0 | 0 | 3, 10 | 0.0071 | -0.0071 | 0 |
| Rate | 5 | 0 | 0 | 4, 9 | 0.0072 | -0.0072 | 0 |
| Payoffs | 1 | 14 | 0 | 6 | 0.27 | -0.98 | 0 |
| Payoffs | 2 | 19 | 1 | 7 | 0.19 | -1.48 | 0 |
| Payoffs | 3 | 3 | 0 | 2 | 0.09 | -2.77 | 0 |
| Payoffs | 4 | 13 | 0 | 1, 6, 9 | 0.11 | -1.53 | 0 |
| Payoffs | 5 | 11 | 0 | 8 | 0.04 | -0.85 | 0 |

In the first line, the last challenger gave everyone the control, but its lead was too small to show. That is the price of
the test. Successive nights share 90% of their holdout, so the 30 tests are far from independent.

## Times

Wall seconds, the median and the worst of 3 alternating runs, with 8 threads on a machine with a load of about 30 for 32
cores. Realistic Parquet files in memory, and trees of 37 to 75 nodes. The three interfaces returned equal documents.

| | 50,000 x 20 | 10 million x 50 |
|---|---|---|
| `diff` | 0.15, 0.23 | 0.37, 0.38 |
| `evaluate`, one policy | 0.25, 0.28 | 1.12, 1.12 |
| `diff --value` | 0.21, 0.22 | 1.24, 1.27 |
| The same with `--no-balance-check` | 0.24, 0.25 | 0.46, 0.46 |
| API, two running workers | 0.08, 0.08 | 0.64, 1.12 |
| `compare_policies` on a DataFrame | 0.21, 0.23 | 1.85, 1.95 |

The confounding checks dominate, and run once for both policies.

## The tutorial's constraints

`rate_z_score` 4 fixed the rate bound. A margin cannot fix `max_selected_fraction`: the search fills whatever cap it gets,
and a holdout then exceeds that cap about half of the time in each leaf. The tutorial now has a cost for each offer instead.
