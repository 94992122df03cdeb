# Recognizing training rows

## Problem

`diff --require-improvement` must not promote a policy on its training rows. It knew them by identical counts and by the files of the store's
jobs. A window that had moved by one night passed both tests. The files were compared by the client, so `gc` allowed an invalid promotion, and
another user's job blocked a valid one.

## Files

| Option | Verdict |
|---|---|
| Refuse if any job of the policy is hidden or removed | Fixes the first bug, and makes the second permanent |
| Trust any visible job that is not `verify`'s | A plain rerun on a copy stands in for the removed job |
| Require the earliest job | Training again could never help |
| Keep hashes of the files in the policy's index entry, and compare them in the worker (chosen) | Depends on neither tokens nor `gc` |

Only the last was built. The entry was empty, is never removed, and is only listed by earlier releases, so the layout is unchanged. An empty
entry of an earlier release falls back to its job's inventory. If that job was removed, the second option decides, so that training again is a remedy.

## Rows

A DataFrame has no lasting file, and a policy's bytes may not change. So the only record of the training rows is the totals of the leaves.

For each leaf and treatment, the difference between the two means has a z score. On new rows their squares average at least 1: drift, dependent rows and
the selection of splits all raise it. Shared rows lower it. The test is the Chernoff bound on the lower tail of their sum, at exp(-12). It uses no
leaf sizes and no treatment shares, because the same customers with a permanent control group repeat those with new outcomes.

40 tables without an effect for each row, with 40,000 rows on both sides, `payoff` at depth 6 and `min_z_score` 0:

| Common rows | Label: interval above 0, promoted | Amount in 10% of the rows, lognormal with σ = 1.5 |
|---|---|---|
| 90% | 40, 0 | 40, 0 |
| 80% | 40, 0 | 40, 7 |
| 70% | 40, 24 | 40, 32 |
| 50% | 40, 40 | 37, 37 |
| None | 0, 0 | 1, 1 |

No table without common rows was taken for training rows.

## What stays open

Below about 80% the test has no power, and the optimism remains. With half of the rows in common, the leaves keep half of their apparent uplift. So do new
rows if half of it was real, and that policy should be promoted. Refusing every `unknown` would refuse every separate holdout file. A sample of row hashes
in the index entry would decide it where training and comparison share a store. It was not built: it needs a row identity that survives a rewrite, and so
a read of exact values in every search.
