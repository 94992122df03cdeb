# An evaluation's checks in training

## Problem

`run` checks each feature alone, and looks for repeated customers only in `treatment.check_columns`. So it accepts confounding that is spread over the features, and
fits noise if an unlisted column repeats its customers. `evaluate` refuses both.

## Attempt

A prototype added the features, and optionally all other columns, to the scan of `treatment.check_columns`, and ran the joint check after it. Refusals of 10 tables of 12,000 rows:

| Tables | Today | With the features | With all columns |
|---|---|---|---|
| Randomized, 40 features | 0 | 0 | The same columns |
| Confounded over 40 features | 0 | 10 | The same columns |
| Four rows a customer, with a feature that is constant for each | 0 | 10 | 10 |
| The same, with a feature that varies by row | 0 | 0 | 10 |

Neither variant refused the job on the real loan offers. CPU seconds of a search to depth 6 on 1,000,000 rows of 100 float32 columns in Parquet, in three alternating runs with two threads on a busy machine:

| Features | Today | Prototype |
|---|---|---|
| All 100 | 1.16 to 1.21 | 2.47 to 2.55 |
| 10, and all columns are checked | 0.27 to 0.31 | 1.27 to 1.41 |

## Choice

It was not kept. It finds both faults, but doubles a first search, and the cost of unlisted columns has no bound. The scan needs exact values, which blocks lack, so a prepared
search would read every feature from the input again. That breaks the promise of [prepared blocks](../docs/prepared.md).

## What could work

Neither was built.

- The joint check on bins. A feature's effects follow from its root histogram, and so does the difference between the treatments' mean scores. Only the variance
  of the scores needs a pass over the rows, which a job could skip if that difference is small.
- Repeated customers among the features, while a search freezes their edges. That read has the exact values. It would miss the last row of the first table, as any test without the identifier does.

`init` lists identifiers in `treatment.check_columns`, so the second fault needs a job that was written by hand. The two xfail tests of `test_weak_confounding.py` remain.
