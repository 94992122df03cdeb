# `run` split on noise although it read the repeated identifier

A known bug, which an independent tester showed (`k9_run_splits_repeated_customers`).

**How it showed.** 10 of 10 policies gave an offer without any effect, with `customer_id` in `treatment.check_columns`.

**Cause.** Training had its own step for these columns, without the sample of repeated values. Jobs with sums could not list any.

**Fix.** Training runs the evaluation's scan on them, with the groupings of the specification, and its own step is deleted. `init` lists them with sums too. Replays of earlier bundles skip the new refusal. Unlisted columns and the joint check would need a second read of the whole input in every search, and stay open.

**Tests.** `test_each_command_keeps_its_verdict`, `test_training_accepts_draft_with_independent_rows`.

**Cost.** With three such columns on 500,000 rows, 0.33 to 0.42 CPU seconds instead of 0.33 to 0.35. Nothing without them.
