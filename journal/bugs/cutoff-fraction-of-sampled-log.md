# A cutoff violated its fraction on its own training rows

**Found by** an independent tester (`cutoff_fraction_fails_on_training_rows`).

**Symptom.** With weights and propensities, 3 of 10 cutoffs with a maximum of 0.3 selected up to 32.3% of the weighted training rows.

**Cause.** Training bounded a ratio of Σ weight / propensity, which has the noise of the assignment. An evaluation uses Σ weight.

**Fix.** In format 3, one more count of the score sums k instead of w. The fraction grows with the selection, so that step's result is only a range of row counts for each cutoff
and node, within which the usual search runs. A sixth sum in every histogram would have slowed all weighted jobs, and a refusal would have left sampled logs without a limit.

**Test.** `test_cutoff_of_sampled_log_keeps_its_fraction_on_its_training_rows`.

**Cost.** One more pass over the score in such jobs. A policy does not record Σ k, so the check of an edited policy no longer tests that fraction.
The cutoff's `value`, and the training share that drift is measured against, still use Σ w.
