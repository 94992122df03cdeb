# Spellings of a category

An independent tester of the clients found that `apply` gave exit code 0 for `MÜNCHEN` under a split on `München`, and
that 421 of 421 such rows lost their offer (`non_ascii_case_passes_spelling_check`). Only ASCII letters were folded. The
intervals `(180, inf]` and `(180.0, inf]` passed as well, while `init` refused the versions `1.1` and `1.10` as one value.

`CategorySpelling`, which `init`, `apply` and `evaluate` share, and its SQL form now apply NFC and Unicode's simple case
mappings, and print an interval's bounds as numbers. Both use utf8proc, which is a new direct dependency. `ß` equals `ss`,
and the four Turkish forms of `i` are one letter, because upper-casing merges them.

`1.1` and `1.10` may be two versions or one number from two writers, and the cells cannot tell. The column's name decides.

The tester also saw the cell 16777216 pass for the category 16777217. A single row cannot be refused for that, because
both may be codes of one column. A batch that was rounded to float32 lacks the category, so `apply` and SQL refuse it
once it has enough rows. The manual now says which check covers it.

Test: `tests/integration/test_changed_columns.py`, which compares `apply` and SQL on every letter that Python upper-cases to one letter.
One of its tests edited a stored policy, which [a store now refuses](stored-policies.md), so it gives the policy another manifest.

Cost: longer SQL for categorical splits. Its speed was not measured.

## Versions that became floats

**Found by** an independent tester of the clients (`version_read_as_float_misrouted`).

**How it showed.** After `pd.read_csv`, `app_version` had the float 1.1 for `1.10`. `evaluate` gave an uplift of 0 instead of 0.101, and `apply` no offer to a small batch.
Release 0.4.1 refused both.

**Cause.** The exemption for version columns also covered stored numbers, which cannot have final zeros.

**Fix.** It covers only text. `apply` looks up the type of the row's file, and SQL the column's type, also for strata.

**Test.** `test_refuses_number_that_may_be_a_version_with_final_zeros`, `test_checks_versions_by_the_type_of_each_file` and `test_refuses_number_that_may_be_a_version_stratum`.

**Open.** A split on `1.1` takes the float 1.1 that was `1.10`, as in 0.4.1: that batch equals one of version 1.1. If training had the floats, the split misses the text `1.10`,
which 0.4.1 refused. That split equals one that was trained on the texts `1.1` and `1.10`, so a refusal would hit those again. Only the manifest could tell, and SQL has none.
`test_split_on_shorter_version_routes_converted_version` is expected to fail for both. Floats that were written to CSV are text again, so only the check for an absent category covers them.

An independent tester found that `pd.read_csv` can give a column of both floats and strings, which the Python client writes as text (`mixed_version_column_misrouted`).
The client now refuses a float in it that equals a split's version with final zeros, even in a row that would not reach the split. Training on such a column is not checked.
Test: `test_refuses_float_among_strings_that_may_be_a_version_with_final_zeros`.
