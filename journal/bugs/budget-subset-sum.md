# One limit kept a gap if value was proportional to cost

**Found by** an independent tester (`one_limit_not_solved`), before format 3 was released.

**Symptom.** With an amount that is twice the offer's cost, 5 of 8 tables with 8 to 64 leaves kept a gap of 4 to 40 in 1.8 million.

**Cause.** The problem is a subset sum, so the exact search ran out of states. Its bound counted a part of the maximum that no assignment can use, and rounded values broke the proportion.

**Fix.** Each round rounds the maximums down to a reachable multiple, a decimal uplift has an exact value, and a [neighborhood search](../exact-budgets.md#subset-sums) looks for an assignment that reaches the bound.
Such problems can still keep a gap with equal leaves or billions of rows.

**Test.** `ProvesTheOptimumOfOneLimitIfValueIsProportionalToUsage`, `test_one_limit_is_solved_if_all_leaves_have_the_same_uplift` and `test_one_limit_is_solved_if_each_offer_earns_a_multiple_of_its_cost`.
`test_one_limit_is_solved_if_64_whole_leaves_have_similar_sizes_and_the_same_uplift` is an expected failure.

**Cost.** Up to 3 s of CPU, only after the exact search stopped early.
