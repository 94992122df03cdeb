# The query decided a rewritten file that `apply` refuses or converts

**Found by** the project's own review, and shown by an independent tester (`k5_rewritten_file_contradicts_partition`).

**Symptom.** After 1,000 rows of `grade=A/` were corrected to B in place, `apply` refused and the query succeeded. A file rewritten in Spark's legacy calendar went unnoticed too.

**Cause.** Only `export` compared cells with directories and read the footers' calendar.

**Fix.** The query compares each file's distinct cells of a used partition column with the directory, before any filter. For a used date or timestamp it reads the footers' key-value pairs, and a change from or to a temporal type is a change of layout. Pinning sizes and times would be simpler, but would forbid the documented nightly rewrite.

**Test.** `test_query_fails_for_rewritten_file_that_contradicts_its_directory`, `test_query_fails_for_file_rewritten_in_legacy_calendar`.

**Cost.** One more read of such a column, or of the footers. A float64 that equals only the directory's float32 fails, although `apply` may accept it.
