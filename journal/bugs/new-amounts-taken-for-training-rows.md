# New amounts were taken for the training rows

Found by an independent tester (`new_amounts_taken_for_training_rows`).

**How it showed.** With fixed arm sizes and no split, next month's rows had `identical_counts`, and a better policy was not promoted.

**Cause.** With sums, only the rows of each treatment were compared.

**Fix.** Counts and exact sums are compared wherever the roles are the policy's. `diff` now sums each leaf, and so also checks the leaves and selections of weighted rows.

**Tests.** `test_new_amounts_with_the_training_row_counts_promote`.

**Cost.** The leaves of both policies count toward `diff`'s limit on cells.
