# Checks of an evaluation

## Confounding

On the real loan offers, with `offer4 < 7` as the treatment, `evaluate` printed an uplift of 3.9 points. Offers were
randomized only within risk tiers.

| Columns checked | Result |
|---|---|
| Leaves, split features, scores and filter columns | Refused three of four policies. One without a split has no such column, and still printed 3.9 points. Weak effects often give such a policy. |
| Those and every other feature (chosen) | Refuses that policy too, and names `risk` |

The price is two more reads of every feature, one for percentiles and one for counts. On 10M x 100 Parquet values and six
cores, `evaluate` takes 1.98 s instead of 0.34 s (medians of three alternating runs).
[One histogram](checked-columns.md) has since replaced the percentiles, and the second read serves the
[joint check](joint-confounding.md).

## Training rows

A policy's bytes may not depend on files, so it cannot identify its rows. Equal root totals were taken as a match, which
missed subsets and accepted shifted features. Now a match needs every leaf and selection, the store's inventory reveals
training files, and only a filter that contradicts the policy's proves a holdout. All else is reported as unverified.

That proof was wrong: a `holdout` flag that is drawn again over the same rows contradicts the policy's filter too.

| Further evidence | Result |
|---|---|
| The input has the training job's file versions | Not built: it needs that job in the store, and fails for copies, DataFrames and tables that grew |
| The policy's filter selects as many rows as in training | Not built: a shuffled flag keeps the count |
| The policy's filter reproduces every leaf's and selection's counts (chosen) | A second job on the split features. On 4M x 50 values and six cores, 2.49-2.53 instead of 2.32-2.46 CPU seconds in three runs each |

A file that holds only the holdout is now unverified, because nothing tells it from a redrawn one.

## Spellings of a category

A policy lists only the categories that it splits on, so `2134` beside `02134` may be a damaged value or another category.
Refusing only if the policy's spelling never occurs would accept a directory in which one file of many lost its zeros. So
any variant is refused, and `--distinct-spellings` settles the other case.

One folded key for each text cannot cover changes of type: it would equate `F` with `N`, and 16777217 with 16777216, which
can be codes of one column. So a text also has an alias, which matches only the other's key. `t` against `Y` is left to the
[drift check](drift-refusal.md).

| Option for null tokens such as `NA` | Result |
|---|---|
| Missing in a new reader version | A policy does not record its reader version, so deployed policies would silently decide differently |
| Refuse only if training provably had missing cells | Without them, missing goes to the larger child, so a larger left child proves nothing |
| Refuse a row whose side depends on the spelling, and let `init` declare the tokens missing (chosen) | No silent change. A job that leaves them undeclared may need `--distinct-spellings` on its own training rows. |
