# `init` drafted a copy of the amount as a feature

Found by an independent tester (`init_drafts_copy_of_amount`).

**How it showed.** `profit_cents` became a feature of a job on `profit`.

**Cause.** The leak test predicted y != 0, which was constant.

**Fix.** It predicts two labels: above the median, and equal to the mode. The median alone misses an acceptance flag beside amounts of both signs, and the mode alone misses a copy.

**Tests.** `test_init_skips_records_of_an_amount`.

**Cost.** A second sample of up to 1,024 rows for each column.
