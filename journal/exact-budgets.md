# An exact search for budgets

## Problem

The [local search](budgets.md#the-gap) missed the optimum in 10% to 48% of small random problems. The search had to be exact, deterministic, bounded by a count, and
small in memory, and to solve one limit on 64 leaves with 16,384 options.

## Options

A float64 prototype solved random problems with one cost limit, 64 leaves and 4 billion rows. The cells are the most steps that a problem needed, of 10 in the first two rows and else of 20.
In "flat", the uplift does not depend on the score, so that a leaf's options lie on one line and the problem is nearly a subset sum.

| Dynamic program over the leaves, with dominance | 2 treatments | 8 treatments | Flat |
|---|---|---|---|
| Pruned by the Lagrangian loss and the reach of the remaining leaves | 162,000 | 28 million | Over 30 million |
| By the linear program of the remaining leaves, with every pair of a state and an option as a step | 100,000 | 2.8 million | 12 million |
| The same, with options sorted by loss, so that a state stops early | | 720,000 | 6.1 million |
| The same, and each state is completed to an incumbent (chosen) | | 69,000 | 201,000 |

My first guess was that the Lagrangian bound suffices. It does not if the linear program mixes two distant options of one large leaf: the gap is then large, and nearly every option of the
other leaves lies within it. Deciding that leaf first, and bounding the rest again, removes the gap. Ordering the leaves by their greatest jump instead of their range changed little.
Depth-first search was rejected by argument: it has no dominance, and equal quantile bins make many assignments with one usage.

Rounds begin at 2^-20 of the gap and double it, since the states grow exponentially with the distance between the bound and the target.
Several limits become one by their shadow prices. That bound is weaker, and states rarely dominate each other.

## Result

The limits are 2^21 steps and 2^15 states, each divided by the number of limits: ten times what the prototype needed. States hold GMP integers, so no problem is out of range.

- `bench/budget_gap.py --seeds 50`: all 450 problems, with 1 to 4 limits, are solved, in at most 32,567 steps.
- `KnapsackTest`: 3,000 small problems equal an enumeration, and 16 with one limit, 64 leaves and all options are solved in 0.5 s together.
- Five binding shares on 64 leaves are not solved. The policy is then the best incumbent, with the relaxation's gap.
- Two binding limits kept a gap in 3 of 8 tables of an independent tester, of up to 0.3% on 8 leaves with a score.

## Subset sums

That tester [also exceeded the limits with one limit](bugs/budget-subset-sum.md), by an amount that is twice the offer's cost. No state then dominates another, and every bound equals the maximum.
The search can end only by finding an assignment that uses all of it, or by excluding them all.

Each step below includes the earlier ones. The problems are those of `create_proportional_problem`: the 16 cells of the second table, with the seeds 0 to 3.

| Step | Solved of 64 |
|---|---|
| The exact search | 11 |
| Maximums are rounded to the common divisor of the usages, and 32 passes meet in the middle of 2^15 x 2^15 combinations around the incumbent | 39 |
| A pass may lose value, so that the next one has new combinations | 40 |
| Leaves are permuted instead of rotated, and keep at least 3 options | 42 |
| Every second pass takes adjacent options (chosen) | 44 |

With 2 options for each leaf, one with three could never return to its first. Halves of 2^17 took 3 to 6 times as long in the unsolved cells, and no cell gained more than one problem. I had expected more of them.
A fee of a fifth of the cost gained nothing from the second step: 3 of 16 before and after. Rounding each value to a float64 made the rounding errors the objective. So a value is now exact if its uplift has at most 9 decimals.

Before and after on 4 new seeds, which had no part in those choices, with the greatest relative gap that remains. None took over 3.1 s of CPU.

| Leaves x selections | 10^6 rows | In equal leaves | 4 x 10^9 rows | In equal leaves |
|---|---|---|---|---|
| 3 x 1,024 | 0, 4 | 0, 4 | 0, 0 (2e-7) | 0, 0 (5e-4) |
| 8 x 682 | 0, 4 | 0, 4 | 0, 4 | 0, 2 (1e-4) |
| 64 x 85 | 0, 4 | 0, 4 | 0, 4 | 0, 1 (2e-4) |
| 64 x 1 | 0, 4 | 0, 2 (5e-3) | 0, 2 (2e-6) | 0, 1 (2e-2) |

What remains has few or no assignments that use the whole maximum. Equal leaves have sums in clusters, and a maximum between two clusters keeps its distance as the gap, even if the incumbent is optimal.
A bound on the number of selected leaves would prove that for whole leaves and one cost. It was not built, since it covers neither scores nor two costs.
In general, 64 whole leaves whose sizes are any 64 integers are any subset-sum problem of that size. Meeting in the middle needs 2^32 steps for it, and a table of the sums one for each unit of the maximum.
So no bound near 2^21 steps covers every input by a known method. That is no proof that none can.

## The balance check

The optimum can have another threshold than the local search, and only chosen thresholds are checked. So format 3 can refuse rows that format 2 accepted. That stays, by argument.
On independent randomized rows the statistic is at most Pearson's. With 2 treatments, some one of the 8,192 selections exceeds 56 with a probability below 10^-9, and more treatments lower that.
A refusal thus shows that the assignment depends on the score within that leaf, which biases the values of its other selections too. Dropping the option would hide that.
`test_selection_of_the_optimum_is_refused_if_its_treatments_are_imbalanced` has such rows, which the check over all leaves cannot see.

## The format

A default of 3 would have changed every policy's digest. So a job of format 3 to which no new rule applies is parsed, stored and reported as format 2.
`init` writes 3, so that limits which a user adds later get the exact search, and the client lowers it before it submits, for workers of 0.6.0.
`generate` first wrote 3 too, which broke every test that gives a generated job to an earlier release.
