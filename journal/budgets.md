# Budgets as a multiple-choice knapsack

An offer has a capacity, a campaign a budget, and a book a risk limit. Cutoffs constrain each leaf by itself, so they cannot move rows to the leaves that earn most.
docs/budgets.md defines the result. Only the design below was built; the alternatives were rejected by argument.

## Decisions

- **One treatment and one threshold for each leaf.** The policy stays a rule that SQL can run. Random throttling would reach the linear program's bound, but a customer's offer would then have no reason.
- **Column generation.** The master problem has K + 1 rows, so exact rationals are cheap, and its duals are the shadow prices and, if it is infeasible, name the contradicting limits.
  Sorting by value per cost solves only one limit. A dynamic program needs small integer usages.
- **Values are rounded to float64, and event counts upwards.** Exact means have unrelated denominators, whose product would grow with every leaf. Shares and costs stay exact, so a limit can be met with no slack.
- **At most 16,384 options.** All bins of 64 leaves and 7 treatments would be 1.8 million.
- **The rate column is a split.** Each leaf is split on it, and the score is counted in the child with the events. That needs no new class layout, kernel or message, and the manifest and fingerprint cover the column.
  The cost is one more count of the score. A manifest omits the greatest value, so it cannot tell 1 from 5, nor a column of zeros from one of ones. Constant columns are therefore refused.
- **Evidence.** The best of a thousand thresholds always looks profitable. An option needs the evidence of an uplift cutoff, unless the tree already gives the leaf that treatment.
- **Weights together with propensities are refused.** The first version sized a selection as Σ (weight / propensity) / T, which has the noise of the assignment: a policy with a usage of 3,989 made 4,082 offers, for a maximum of 4,000.
  The exact Σ weight needs a sixth sum in the histograms, or one more count of the score.
- **Evaluation estimates a rate as training does.** It first pooled the leaves by treatment, and found 0.053028 in training rows whose usage was 0.052944, for a maximum of 0.053.
  Training cannot pool, because a knapsack needs usages that add over the leaves.
- **Drift is measured in the leaves with a threshold.** Leaves that are selected whole, or not at all, would hide a score that has become null.

## The gap

This is the local search of format 2. Format 3 adds an [exact search](exact-budgets.md).

`bench/budget_gap.py --seeds 50` enumerates random problems with three treatments. The loss is against the optimum.

| Leaves | Selections | Limits | Optimal | Mean loss | Greatest loss | Mean gap to the bound |
|---|---|---|---|---|---|---|
| 10 | 1 | 1 | 82.0% | 0.3% | 4.2% | 3.8% |
| 10 | 1 | 3 | 52.0% | 1.0% | 9.8% | 11.4% |
| 10 | 1 | 4 | 66.0% | 1.3% | 12.2% | 10.0% |
| 5 | 8 | 1 | 66.0% | 0.2% | 1.6% | 1.3% |
| 5 | 8 | 3 | 66.0% | 0.5% | 3.2% | 5.8% |
| 5 | 8 | 4 | 54.0% | 0.5% | 4.5% | 3.2% |
| 3 | 40 | 1 | 66.0% | 0.1% | 2.3% | 0.6% |
| 3 | 40 | 3 | 90.0% | 0.7% | 19.9% | 8.3% |
| 3 | 40 | 4 | 56.0% | 0.9% | 17.5% | 3.9% |

Most of the reported gap is thus the bound's, which may mix treatments in a leaf. The greatest losses have few leaves and several limits. A move changes one leaf, so it cannot exchange the treatments of two.

## Time

`run --threads 2` on 2 million rows with 6 features and 7 treatments, once each, on a loaded machine. The cells are CPU seconds, and the gap as a share of the bound.

| Leaves | No limit | A cost | Also a share and a rate | 8 limits |
|---|---|---|---|---|
| 1 | 0.3 | 0.4, 0% | 0.5, 3.9% | 0.6, 71% |
| 63 | 0.4 | 0.6, 0.012% | 1.2, 0.26% | 2.2, 0.44% |
| 281 | 0.8 | 1.2, 0.006% | 1.4, 0.05% | 2.3, 0.18% |

One leaf can use only one of six offers with capacities, which explains the 71%.
