# `init` drafted the revenue of a net profit as a feature

Found by an independent tester (`init_drafts_revenue_of_net_profit`).

**How it showed.** With the outcome revenue - 2 x offer and 20% acceptance, the revenue and the acceptance flag became features, and `evaluate` accepted the policy.

**Cause.** Each treatment has its own most frequent amount, the negative of its cost. Both the median and the mode then only separated the treatments.

**Fix.** Two more labels: whether the amount is one of the T most frequent that have 2% of the rows, and whether it is above them all.

**Tests.** `test_init_skips_records_of_a_profit_net_of_costs`.

**Cost.** Up to twice the sampled rows.
