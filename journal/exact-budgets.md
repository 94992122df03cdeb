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
- An exact subset sum with large numbers can exceed the limits with one limit too. An independent tester (`one_limit_not_solved`) got one from rows, with an amount that is
  twice the offer's cost: 5 of 8 tables with 8 to 64 leaves kept a gap, of 4 to 40 in 1.8 million. Two binding limits kept one in 3 of 8 tables, of up to 0.3% on 8 leaves with a score.

## The format

A default of 3 would have changed every policy's digest. So a job of format 3 to which no new rule applies is parsed, stored and reported as format 2.
`init` writes 3, so that limits which a user adds later get the exact search, and the client lowers it before it submits, for workers of 0.6.0.
`generate` first wrote 3 too, which broke every test that gives a generated job to an earlier release.
