# `init` took the counts of aggregated rows for a record of the outcome

Found by an independent tester (`frequency_column_skipped`).

**How it showed.** After a GROUP BY, `n` was skipped, both rates were 0.5, and nobody got the offer.

**Cause.** A column that determines the label was a possible weight only with at most 64 values.

**Fix.** `init` also stops at any positive integers that determine the label. At rates near 0.5 counts do not, so it also stops at integers if the table has a row for at least 90% of the combinations of its other columns. A sparser aggregate whose counts do not determine the label still passes.

**Tests.** `test_init_stops_at_counts_of_aggregated_rows`.

**Cost.** A record of the outcome that is a positive integer in every row now needs `--after`.
