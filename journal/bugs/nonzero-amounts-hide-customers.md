# An amount that is never 0 hid repeated customers

Found by an independent tester (`nonzero_amounts_hide_repeated_customers`, `amount_holdout_shares_customers`).

**How it showed.** `diff --require-improvement` promoted a policy without any effect as a verified holdout, and `evaluate` accepted two rows for each customer.

**Cause.** The test correlated the label y != 0, which was constant. The refusal of a declared subject on both sides depended on that test too.

**Fix.** The sample of repeated values counts [outcome levels](../outcome-levels.md). Declared subjects have their [own test](subject-overlap-skipped.md).

**Tests.** `test_each_command_keeps_its_verdict`, `test_refuses_customers_that_share_only_the_size_of_their_amounts`.

**Cost.** Two more reads of the outcome column.
