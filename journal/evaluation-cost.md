# The cost of an evaluation

## Problem

The checks of `evaluate` took 14 core-ns a cell on floats and 38 on a table with integers, texts and ids: two to seven searches. Every
evaluation paid that again, although no check of a column depends on the policy. Two thirds of the time went to scalar code that
hashed, binned and sampled each cell.

## Why blocks do not serve the checks

The plan was to test a feature from its blocks, with the search's own counting step. That was not built, because equal blocks can have
different right verdicts:

| Two tables with equal bins | Refused only if |
|---|---|
| `income` has six rows for each value, or six nearly equal values | The values are equal: those are repeated customers |
| A counter lies beyond the manifest's last edge, and the treated share rises along it or does not | It rises. All rows are in one bin |
| An integer joins a random prefix to a serial number | The treated share follows its last digits |

A rule on bins alone is therefore less strict, and the verdict would depend on whether a store has the policy's manifest. The joint check
also sums over all columns of a row, which a grid keeps on different workers. Overdispersion between bins could select the columns that need
their values, but it does not see the third case, and was not measured.

## Changes

| Change | Effect |
|---|---|
| Count rows by value and class before converting them, and scan the other numbers with SIMD. Sum a task's shards in one sample. Reject long texts before comparing them with null tokens | 3M x 600: 26.7 to 15.0 CPU seconds. Mixed table: 7.2 to 5.6. Measured together |
| End the joint check early. Its differences are linear, so the columns' histograms give them. The squared deviations of any rows bound its variance from below, so 1/8, 1/4 or 1/2 of the stripes prove that z² is small. Only an unproven verdict reads all rows | 14.2 to 13.1, and 15.4 to 12.6 on 24M x 60. The second read shrinks to that share |
| Workers keep each column's result, under a digest of the rows, classes, training rows and reading rules. A member that knows a tile's result sends it in place of a partial sum, so the decision is the same whoever knows it | A later evaluation: 6.5 to 0.3 s |
| A tight loop for the propensity check | With an outcome: 27.9 to 22.4 |
| Route each chunk once for all steps | 24M x 60 without checks, with a branchless Qini loop: 4.8 to 3.0 |

These are single runs on a busy Zen 5 with four threads. The joint scores are now divided by their greatest possible magnitude instead of by the
column count. At billions of rows they had only a few integer units, whose rounding an exact difference would not have shared. On three confounded
tables, z equals the earlier one in all printed digits.

An evaluation prunes files unless it looks for customers among the training rows. For that, the forms of filtered cells no longer decide which bytes are checked.

## Result

`bench/evaluation_cost.py`, 2 workers x 2 threads, seconds of three alternating runs:

| Input | First search, with a manifest | Later search | Evaluation before | First evaluation | Later evaluation |
|---|---|---|---|---|---|
| 3M x 600 | 2.36 to 2.73 | 1.15 to 1.49 | 6.54 to 7.24 | 2.66 to 3.12 | 0.20 to 0.22 |
| 24M x 60 | 2.06 to 2.17 | 1.02 to 1.10 | 5.45 to 6.07 | 2.75 to 2.78 | 0.77 to 0.81 |
| 2M x 90 floats, integers and categories, and 4 ids | 0.35 to 0.38 | 0.18 to 0.22 | 1.99 to 2.46 | 1.22 to 1.46 | 0.14 to 0.15 |

Freezing adds 2.3, 1.4 and 0.3 s to a search without a manifest. So a first evaluation of numbers costs less than that search, but more than one from blocks,
and that of the mixed table costs two. The new evaluations include the Qini curves.

## What failed

The histogram's loop takes 2 ns a cell. I blamed loads that wait for the previous store's address, and split it into two loops: relative to the SIMD
scan, its time rose from 1.75 to 2.0. A direct-mapped cache of prefixes, with batches that fit the L1 cache, gave 1.8. Both were removed.

Bytes still need their own read, because only the merged bins show which columns need them. An id costs about 250 ns a cell.
