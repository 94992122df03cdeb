# With weights, the drift check of `apply` was inverted

**Found by** an independent tester (`weighted_drift_check_underflows`).

**Symptom.** For 6 of 20 weighted policies whose global cutoff selects every row, `apply` refused the training rows and published a batch without any score.

**Cause.** Each leaf and each selection was rounded to rows by itself. A global scope is the sum of rounded leaves, so a selection could exceed it by a row, and
the unsigned difference wrapped. The monitoring code clamped the same difference, which hid the cause.

**Fix.** `round_decision_sizes` rounds a selection as its share of the rounded scope, for the training rows and for an evaluation's population rows. The clamp is gone.
The only other difference of rounded counts, a budget's leaf minus its selection, rounds two ordered sizes once each and cannot wrap.

**Test.** `test_weighted_cutoff_that_selects_all_rows_drifts_only_without_scores`. 3 of its 8 seeds fail on 0.6.0.

**Cost.** None.
