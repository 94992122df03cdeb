# Refusing drift in `apply`

A credit limit in cents took approvals from 37% to 100%. `apply` warned, wrote `_SUCCESS` and exited with 0, and a scheduler
reads only the exit code. So the job itself refuses, which covers the command, the API and Python.

## The limit

Simulated batches from the training distribution: 20,000 for each setting, with Dirichlet leaf shares (concentration 0.3, 1
and 10) and 2,000 or 1M training rows. Each cell is the worst share of refused batches. The noise is (2 k + 10) (1 / n + 1 / m).

| Leaves | Rows | PSI > 0.25 | PSI > max(0.25, noise) | PSI > 0.25 + noise (chosen) |
|---|---|---|---|---|
| 2 | 1 | 65% | 0 | 0 |
| 2 | 5 | 33% | 0.005% | 0.005% |
| 2 | 20 | 2.4% | 0.04% | 0.015% |
| 8 | 20 | 74% | 0.005% | 0 |
| 8 | 100 | 0.18% | 0.1% | 0 |
| 64 | 100 | 100% | 0 | 0 |
| 2, 8, 64 | 1,000 | 0 | 0 | 0 |

The change from 37% to 100% is refused from 9 rows.

The first version used the reported index. It refused an ordinary batch whose rows were all of the newest stratum (PSI 5.4).
Now the training strata are weighted as in the batch. A cutoff that was searched over all rows has no training counts by
stratum, so it cannot be weighted.

## Categories that no row has

Integer codes in place of names match no category, and a small category moves the PSI little. An empty left child does
not reveal it, because missing cells may go left, so the router counts matches. No match does not suffice either: a split
that isolates missing cells must name a category, which may be very rare. So the left child's share must also have halved,
by a likelihood ratio bound with a Bonferroni correction over the categorical splits.
