# Unused columns refused or slowed an evaluation

**Found by** an independent tester of the clients, in the [new checks](inferred-checks.md).

| Find | Symptom | Cause | Fix |
|---|---|---|---|
| `unused_column_refuses_evaluation` | `evaluate` was refused for a column that an empty file lacks, or that two directories supply | The checks read every column of the files with rows | They skip such columns |
| `wide_csv_evaluation_is_quadratic` | 75 s instead of 0.4 s for a CSV file with 2,000 unused columns | Each block was parsed again for each of them | It is parsed once for 64 neighboring fields, which the cache keeps |

**Tests.** `test_ignores_unused_column_that_cannot_be_read` and `test_reads_wide_csv_file_a_bounded_number_of_times`.

**Cost.** Those fields take space in the cache.

## Long text

An unused text column with large Parquet pages refused an evaluation that 0.4.1 ran (`unused_text_column_exceeds_memory_limit`). At 128 MiB, that
happened for DuckDB's files with cells of 1,000 bytes, and for pyarrow's with 50,000. CSV was unaffected. Skipping a column that does not fit would make
the checks depend on the limit. So the footer decides: a column with over 160 bytes a row, in a chunk of over 2 MiB, is no identifier unless it is named like one.
Repeated customers that only such a column reveals now pass. Test: `test_input_memory.py -k unused`.

**Open.** Shorter cells may be identifiers, so they are read even from one page of 100 MB. The refusal names the limit instead.
