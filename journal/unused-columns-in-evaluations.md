# Unused columns refused or slowed an evaluation

**Found by** an independent tester of the clients, in the [new checks](inferred-checks.md).

| Find | Symptom | Cause | Fix |
|---|---|---|---|
| `unused_column_refuses_evaluation` | `evaluate` was refused for a column that an empty file lacks, or that two directories supply | The checks read every column of the files with rows | They skip such columns |
| `wide_csv_evaluation_is_quadratic` | 75 s instead of 0.4 s for a CSV file with 2,000 unused columns | Each block was parsed again for each of them | It is parsed once for 64 neighboring fields, which the cache keeps |

**Tests.** `test_ignores_unused_column_that_cannot_be_read` and `test_reads_wide_csv_file_a_bounded_number_of_times`.

**Cost.** Those fields take space in the cache. An unused text column with large Parquet pages raises the memory that an evaluation needs
(`unused_text_column_exceeds_memory_limit`). Skipping it would make the checks depend on the limit, so the refusal names the limit instead.
