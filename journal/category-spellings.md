# Spellings of a category

An independent tester of the clients found that `apply` gave exit code 0 for `MÜNCHEN` under a split on `München`, and
that 421 of 421 such rows lost their offer (`non_ascii_case_passes_spelling_check`). Only ASCII letters were folded. The
intervals `(180, inf]` and `(180.0, inf]` passed as well, while `init` refused the versions `1.1` and `1.10` as one value.

`CategorySpelling`, which `init`, `apply` and `evaluate` share, and its SQL form now apply NFC and Unicode's simple case
mappings, and print an interval's bounds as numbers. Both use utf8proc, which is a new direct dependency. `ß` equals `ss`,
and the four Turkish forms of `i` are one letter, because upper-casing merges them.

`1.1` and `1.10` may be two versions or one number from two writers, and the cells cannot tell. The column's name decides.
If a tool converts a version column to floats, `1.10` disappears, and the check for an absent category refuses the batch.

The tester also saw the cell 16777216 pass for the category 16777217. A single row cannot be refused for that, because
both may be codes of one column. A batch that was rounded to float32 lacks the category, so `apply` and SQL refuse it
once it has enough rows. The manual now says which check covers it.

Test: `tests/integration/test_changed_columns.py`, which compares `apply` and SQL on every letter that Python upper-cases to one letter.
One of its tests edited a stored policy, which [a store now refuses](stored-policies.md), so it gives the policy another manifest.

Cost: longer SQL for categorical splits. Its speed was not measured.
