# The query missed a file that was added under a pattern

**Found by** an independent tester (`sql_misses_file_added_under_pattern`).

**Symptom.** The query returned 3,000 rows where `apply` had 6,000. It also succeeded beside `_late.parquet` or an empty `_temporary/`, which `apply` refuses.

**Cause.** The pattern was copied into DuckDB's `glob`, which has no `^` and no classes, and matches bytes. The query ignored all hidden files, and all directories.

**Fix.** The query watches a superset: `?` and each bracket expression other than plain ASCII ranges become `*`, and a component's own text is watched too. Added directories count, and so do hidden files other than `_SUCCESS`, Parquet's summaries, checksums and macOS's files. A translation to regular expressions would be tighter, but RE2's classes are ASCII only.

**Test.** `test_query_fails_for_added_name_that_changes_listing`, which also covers a false failure under `SET default_order = 'desc'`.

**Cost.** Some added files that `apply` would skip need a new export.
