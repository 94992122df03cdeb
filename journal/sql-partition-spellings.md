# Exported SQL missed the spellings of partition directories

**Found by** an independent tester of the clients (`sql_nan_partition_loses_decisions`), and by trying Iceberg tables after a [fix](iceberg-padded-partitions.md).

**How it showed.** The rows of the stratum `term=nan` got null decisions, although `apply` decides them. The filter
`term != "36 months"` kept the rows of the Iceberg directory `term=36+months`.

**Cause.** DuckDB gives a query the directory's text. A job normalizes it, or reads the stored cell.

**Fix.** The query fails for a stratum that is unknown only by its spelling, unless exported with `--distinct-spellings`.
`==` and `!=` fail for a cell that has `+` for the spaces inside their operand.

**Open.** `A+` may encode `"A "`, but failing for it would refuse ordinary grades. So a split misses a directory with a leading or trailing `+`,
unless the batch is large enough for the check of absent categories. So do orderings, and operands without a space. `hive_partitioning=false` avoids all of them.

**Test.** `test_sql_fails_for_partition_spelling_of_stratum` and `test_sql_filter_fails_for_iceberg_directory_of_its_operand`, with one case that is expected to fail.

**Cost.** Longer SQL. Its speed was not measured.

**Regression.** A second tester's plain file had both `spring sale` and `spring+sale`, so no export could filter it (`sql_plus_value_fails`). A query cannot tell
that from a directory, so it still fails by default, but `--distinct-spellings` omits the check, as the error says. The check also precedes the
comparison of intervals, which took `(0,+5]` for another one. Test: `test_sql_filter_with_distinct_spellings_distinguishes_plus_sign`.
