# A propensity of 1 was accepted

**Found by** an independent tester (`propensity_one_accepted`).

**Symptom.** With 5% of the rows always treated, an uplift of 15.22 [14.34, 16.11], where the truth was 0.

**Cause.** No check looked at the cell itself.

**Fix.** It is refused in a stratum with several treatments. The advised filter `p < 1` removes a whole population, so it biases nothing.
The propensity check therefore no longer takes a w of 256 for an impossible treatment, which had refused true probabilities under 0.2%.

**Test.** `test_propensity_of_1_is_refused_until_its_rows_are_filtered`, `test_true_propensities_pass_in_group_without_its_very_rare_treatment`.

**Cost.** A log whose cells were rounded to 1 needs more digits.
