# A budget's allocation was not the optimum

**Found by** an independent tester (`k13_budget_is_not_optimal`), and listed as a limit before.

**Symptom.** 2 of 20 allocations with at most 729 assignments were below the optimum, by up to 2.1%.

**Cause.** The local search changes one leaf at a time.

**Fix.** Format 3 continues with an [exact search](../exact-budgets.md) of a fixed size. Several binding limits in a large tree can exceed it, and then keep a `gap`.

**Test.** `KnapsackTest`, `test_budget_is_the_optimum_by_default_and_the_local_search_in_format_2`, and the expected failure `test_five_limits_on_64_leaves_are_solved`.

**Cost.** Other bytes for every policy with constraints, unless its job names format 2. At most 2^21 more steps.
