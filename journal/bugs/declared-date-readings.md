# A declared date refused ordinary exports, and misread two formats

**Found by** an independent tester who replayed other projects' bug reports (`date_null_token_refused`, `warehouse_timestamp_type_refused`), and by the tester of the connectors, as two leads.

| How it showed | Cause | From reader version 6 |
|---|---|---|
| `NA`, `.` and `\N` refused the column, and `evaluate` has no `missing_values` | Only numbers had null tokens | The same tokens are missing |
| `... UTC`, `... -0700` and `... +00:00` were refused | Arrow's parser allows no space before a zone | The space is removed first |
| `9999-12-31 23:59:59.9999999` was refused. The new test found that | 64 bits of nanoseconds end in 2262 | Seconds and fraction are parsed apart |
| Under `%Y-%d-%m`, `2023-01-13` was January 13 beside `2023-01-02` as February 1 | A cell that failed its format fell back to ISO 8601 | No fallback for the cells of a format that begins with `%Y-%d` |
| Under `%Y.%m`, the float 2023.10 was January | A number has no trailing zero | Refused if the text with one more zero is a date too |

A filter's value keeps the fallback, because a policy's ISO date must survive `--type`. The query for DuckDB has the same rules. Those for PostgreSQL and Spark fail at such texts, as before.

**Not done.** A format still has no directive for a fraction, an offset or AM and PM. That would be a feature.

**Test.** `test_exported_values.py` and `test_sql_types.py`.

**Cost.** A timestamp with a space before its zone is parsed after the failed attempts without it.
