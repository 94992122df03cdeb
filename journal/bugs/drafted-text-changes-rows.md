# The type that `init` drafted changed a job's rows

**Found by** an independent tester (`drafted_text_changes_rows`), before release 0.7.0. A filter on intervals kept 1,993 rows instead of 2,998.

**Cause.** [`init` declared `text`](draft-leaves-versions-undeclared.md) for each column with a fraction and other text. That type also compares a filter by bytes,
makes `2` and `2.0` two categories, and refuses a file that stores numbers. So `init` failed for such a file, over a type that the user could not remove.

**Fix.** `init` declares the type only if no condition orders the column, and a freeze under that type succeeds with as many categories.

**Test.** `test_draft_declares_no_text_that_would_split_a_category`, and the two tests after it.

**Cost.** One freeze of the categorical columns for each such column.
