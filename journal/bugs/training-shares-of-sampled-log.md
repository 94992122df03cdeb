# A sampled log drifted from itself

**Found by** an independent tester (`sampled_log_drifts_from_itself`).

**Symptom.** With weights, propensities and 1% treated, a cutoff selected 10.0% of its training rows, and "in training" 14.2%. The stability index of the training rows was 0.017.

**Cause.** A policy has W for each treatment, but no Σ k. The training share used the sum of the W, so half of it came from the few treated rows.

**Fix.** Each treatment's W is weighted by 1 / A of its root. With constant propensities, that is nearly Σ k. It remains an estimate: an exact share needs Σ k in every node,
which would change the bytes of all policies with both columns.

**Test.** `test_sampled_log_with_a_rare_treatment_does_not_drift_from_itself`.

**Cost.** Such policies get other stability indices, and other training shares in exported SQL.
