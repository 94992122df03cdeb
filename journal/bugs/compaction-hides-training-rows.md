# A compaction hid the training rows from `diff`

Found by an independent tester (`compaction_hides_training_rows_from_diff`).

**How it showed.** `diff --require-improvement` refused a Delta table with the training rows. After `OPTIMIZE` it promoted a policy fitted to noise.

**Cause.** The overlap was judged by file identity. No shared file gave `unknown`, which may promote.

**Fix.** If an input path covers the location of a training file but has none of the training files, the overlap is `replaced_files`, which
never promotes. The rule is the same for tables, directories and single files, because all of them get compacted.

**Tests.** `test_compacted_table_shows_no_improvement`, `test_compacted_directory_shows_no_improvement_but_new_file_does`.

**Cost.** A path that was overwritten with only new rows is refused too: its files say nothing else than those of a compaction with a
deletion. The remedy is a holdout filter or another path. Refusing every `unknown` was rejected, because a separate holdout file can never be proven.
So a rewritten copy under another path, with other rows added, still passes, with the warning of `unknown`.

## Other spellings of the path

Found by an independent tester (`path_spelling_hides_replaced_files`). `./data` and `data/*.parquet` still promoted the policy, because the index entry had
hashes of the paths as spelled, and no pattern can be matched against a hash. It now has the normalized locations, front-coded, and a pattern is matched
against those that begin with its literal prefix. Taking a pattern for its directory was rejected: `data/2025-*` would cover a training on `data/2024-*`.

The entry grows by the differing part of each name, and those names outlive `gc`. A link to the directory is still another path, like a copy.
`test_compacted_directory_shows_no_improvement_but_new_file_does` has the spellings.
