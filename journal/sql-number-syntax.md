# Exported SQL read texts as numbers that a job refuses

Found by an independent tester of the clients (`sql_selects_signed_nan`, `k8_sql_wide_decimal`).

**How it showed.** The query approved every row whose score was the text `-nan`, which `apply` refuses.

**Cause.** The text branch ended in DuckDB's cast, which accepts `-nan`, `nan(ind)` and `7_00`. DuckDB orders NaN above all numbers.

**Fix.** A text must match the job's number syntax before the cast, and otherwise the query fails with the column and the value.

**Test.** `tests/integration/test_sql_values.py`.

**Cost.** One regular expression for each text or decimal cell of a numeric column. Not measured.

## No fix: decimals with a precision over 38

DuckDB 1.5 gives such a Parquet column the type `DOUBLE`, with wrong values. So a `decimal(40, 2)` column that holds 1.25, and a float64
column that holds the 9.007e16 which DuckDB makes of it, are the same table to a query, and need different decisions. After
`CREATE TABLE AS`, nothing tells them apart. Refusing the type in `apply` would hide the difference, but would leave the query
wrong and take away the one right result. `test_sql_reads_decimal_with_precision_over_38` is expected to fail until DuckDB reads the type.

The values give no reason to raise an error: `typeof` gives `DOUBLE`, and the minimum and maximum of `stats` are misread like the values.

A second review found that a query can reach the schema behind a view. `json_serialize_plan('FROM input')` is folded to a constant, so
`query()` can pass the files that it lists to `parquet_schema`. A prototype raised an error for such a view, and passed other Parquet files, CSV, Arrow and
pandas. It was not adopted: every exported query would need DuckDB's JSON extension, its internal plan format and every file's footer. It also
refused a view that replaces the column, and missed a copied table.
