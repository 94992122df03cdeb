# Repeated rows

## Problem

Twelve monthly rows for each of 10,000 customers, with one offer each and no effect, gave over 40 leaves, and a holdout
by row confirmed them. Every test assumes independent rows. `init` sees the identifier, and skipped it silently.

## Options

| Rule for stopping | Result |
|---|---|
| Any identifier-like column repeats | Not built: `zip` and `branch_id` repeat too |
| Only names such as `customer_id` | Misses `kunde`, `reference` and a dropped identifier |
| Only values whose rows share a treatment | Misses jobs without a treatment, and offers that change monthly |
| Either of the last two (chosen) | Stops at all of these. Accepts codes of 3 to 50,000 values, with 2 or 40 treatments or a 1% control. Drafts of the two public data sets are unchanged |

The second rule compares how often two rows of one value share a treatment with how often rows of different values do.
Each value has equal weight, so a placeholder such as customer 0 cannot decide, and neither can a discount that is 0 for
the whole control. It needs about eight values for each treatment, or an offer's name would count. It also stops at an
experiment that was randomized by branch, whose intervals are equally wrong.

The sample covers the rows that pass the filter, so the advised filter settles the error. `--exclude` does not: users
exclude an identifier by habit. The rule's first catch was the fault test of `init`, whose input is 20 copies of a table.

## Cost

`init` on 4M x 50 realistic values with a filter, on six busy cores, three alternating runs:

| Version | CPU seconds |
|---|---|
| Without the check | 2.3-2.4 |
| A second sample for each column | 4.9-5.0 |
| Also a flat hash map, inlining, and the hash tested before the filter (measured together) | 3.0-3.3 |

## Limits

- A later [design effect](subjects.md) lets a job keep all rows.
- `run` does not check. `evaluate`, `report` and `diff --value` do, [by a narrower rule](inferred-checks.md).
- The profile rounds integers beyond 2^53, so only the second rule applies to them.
- Training on one month and evaluating on another passes as a holdout if the evaluated input lacks the training rows.
