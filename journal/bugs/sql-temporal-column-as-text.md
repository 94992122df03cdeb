# The query compared a date column with a text that is no date

**Found by** an independent tester, as a lead.

**Symptom.** Under `day != "unknown"`, DuckDB's query decided the rows of a Parquet date or timestamp column, which `apply` refuses.

**Cause.** The query tested the column's type only if the operand was a date.

**Fix.** For an undeclared column and any other text, a temporal cell cannot be compared.

**Test.** `test_filter_fails_for_temporal_column_and_text_that_is_no_date`.

**Cost.** None.
