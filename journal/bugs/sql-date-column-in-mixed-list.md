# The query compared a date column with a list that holds other text

**Found by** an independent tester (`sql_date_column_in_mixed_list`).

**Symptom.** `apply` refused a date column under the filter `day in ["2023-07-01", "unknown"]`. DuckDB's query gave decisions if all rows had that date.

**Cause.** The comparison with `"unknown"` was NULL, but its disjunction with a true comparison is true.

**Fix.** The whole condition is NULL for a date or timestamp if one operand is no date.

**Test.** `test_filter_fails_for_temporal_column_and_text_that_is_no_date`.

**Cost.** One more test of the column's type in a list with several kinds of operand.
