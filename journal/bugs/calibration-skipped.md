# A filter on the treatment, or one stratum, turned the calibration test off

**Found by** an independent tester (`treatment_filter_skips_calibration`, and a lead), before the test was released.

**Symptom.** With `offer != "test"`, which removed no row, P(offer) in the control's rows gave a policy for an offer without any effect. Nothing said that the test had not run.

**Cause.** One flag skipped the test in all rows, if any condition used the treatment column or any stratum had too small propensities.

**Fix.** The test [counts the rows](../propensity-calibration.md#removed-rows-and-omitted-strata) that only those conditions removed, and omits only the strata that lack a treatment.
`run`, `evaluate`, `report` and `diff` say how many it omitted.

**Test.** `test_filter_on_the_treatment_does_not_hide_the_probability_of_the_offer`, the two tests before it, and the three after it.

**Cost.** Where such a filter removes rows, its other conditions, the weights and the propensities are read again. Omitting some strata costs a second pass.
