# `init` stopped at a good predictor of a capped amount

Found by an independent tester (`init_stops_at_predictor_of_capped_amount`).

**How it showed.** An amount was capped in its top few percent, and `init` took `income` for a sampling weight. No release had it.

**Cause.** The cap was the most frequent amount. Any good predictor separates so extreme a class with a balanced accuracy of 95%.

**Fix.** The greatest amount is a frequent one only with a quarter of the rows.

**Tests.** `test_init_keeps_predictor_of_capped_amount`.

**Cost.** A flag that records only whether a rare cap was reached is not skipped.
