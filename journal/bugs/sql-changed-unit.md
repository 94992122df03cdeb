# Exported SQL decided a batch in another unit

**Found by** the project's own review, and shown by an independent tester (`k6_sql_accepts_changed_unit`).

**Symptom.** With incomes in thousands, 14,685 of 30,000 rows lost their bonus. `apply` refused them. Spark also skipped an invalid cell that its row's decision did not need.

**Cause.** The query checked no stability index, and Spark inlines conversions into the branches of the tree.

**Fix.** All dialects [check the indices of `apply`](../sql-drift.md). Spark's tree is guarded by a hash of all conversions, which its optimizer cannot fold.

**Test.** `test_query_fails_for_drift_that_apply_refuses`, `test_changed_unit_fails_as_in_apply`, `test_invalid_cell_fails_even_if_no_decision_needs_it`.

**Cost.** The rows are materialized, or in Spark read again, for numeric policies too.
