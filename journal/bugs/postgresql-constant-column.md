# The PostgreSQL query failed for a view's constant column

**Found by** an independent tester (`postgresql_constant_filter_column`).

**Symptom.** `true AS is_eligible` under a filter gave `invalid input syntax for type real: "true"`.

**Cause.** The planner substituted the constant, and folded a cast in a branch that no row takes.

**Fix.** `OFFSET 0` separates the table from the filter's conversions.

**Test.** `test_filter_reads_constant_columns_of_view`.

**Cost.** None.
