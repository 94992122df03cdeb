# Exported SQL ignored markers beside and above its path

**Found by** an independent tester (`sql_ignores_markers_beside_pattern`).

**Symptom.** The query of `--input 'data/day=*'` decided deleted rows after `data` became a Delta table, and ran beside `data/_temporary/`. That of `part-?.parquet` failed once `part-10.parquet` was added.

**Cause.** It watched only the entries that a widened pattern matches, because DuckDB's glob matches bytes.

**Fix.** A watch is now a set of wide globs and a regular expression that narrows their matches. That gives `?` and a bracket expression the length of one character, and selects the markers among the hidden entries of each ancestor, also of a named file. The query therefore lists the ancestors' directories.

**Test.** `test_query_fails_for_marker_beside_or_above_path` and `test_query_ignores_added_file_that_is_longer_than_pattern`.
