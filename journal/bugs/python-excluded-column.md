# `--exclude` refused the column that it excludes

**Found by** an independent tester (`python_exclude_refuses_column`).

**Symptom.** `evaluate_policy` could not convert an excluded column of timedeltas or UUIDs.

**Cause.** The client took each column that any option names for a used one.

**Fix.** The values of `--exclude` name no used column.

**Test.** `test_evaluation_accepts_excluded_column_of_any_type`.

**Cost.** None.
