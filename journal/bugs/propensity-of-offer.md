# P(offer) was accepted as the propensity of the control's rows

**Found by** an independent tester (`propensity_of_offer_accepted`).

**Symptom.** An uplift of 13.44 [12.60, 14.29], where the truth was 0.

**Cause.** The check compared the treatments' weights only within the values of features, none of which determined the propensity.

**Fix.** The [calibration check](../propensity-calibration.md) compares the propensities with the treatments alone. It cannot see the error if all cells are very near 0.5.

**Test.** `test_probability_of_the_offer_in_the_rows_of_the_control_is_refused`, `test_probability_of_the_offer_near_one_half_is_refused`.

**Cost.** One more read of the weight, propensity and strata columns, whose result is cached.
