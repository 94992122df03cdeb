# The keys of `pd.concat` refused an evaluation

**Found by** an independent tester (`python_concat_keys_refused`).

**Symptom.** `evaluate_policy` on `pd.concat({"control": ..., "a": ...})` was refused, because the treatment depended on `__index_level_0__`. Release 0.6.0 evaluated it.

**Cause.** The checks had begun to read the index. A level that repeats a column was omitted only if it had that column's name, and these keys have none.

**Fix.** An unnamed level is omitted if it equals any column. That hides nothing, because the column is checked, has a role or is excluded.

**Test.** `test_evaluation_omits_unnamed_index_level_that_repeats_column`.

**Cost.** An unnamed level is compared with the first 100 cells of each column. Keys that spell the treatments differently still need `--exclude=__index_level_0__`, as such a column would.
