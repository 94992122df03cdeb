# One pending outcome switched off the search for shared customers

Found by an independent tester (`pending_outcome_skips_customer_check`).

**How it showed.** A holdout that shared its customers with training was refused, and then accepted once a row without an outcome was appended on the training side.

**Cause.** The training rows were classified by a function that refuses any invalid row, so the test was omitted.

**Fix.** The test ignores only the invalid rows. A cell that is not a number still omits it.

**Tests.** `test_refuses_undeclared_customers_on_both_sides_after_a_change`.

**Cost.** A shard with such a row is classified twice more.
