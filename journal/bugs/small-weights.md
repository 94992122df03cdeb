# Small weights were distorted, and disabled the confounding check

**Found by** an independent tester (`small_weights_rounded`, `small_weights_disable_confounding_check`).

**Symptom.** With the weights 1 and 1/180, a rate of 0.00398 became 0.00280. With all weights 0.02, a treated share of 80% against 20% passed.

**Cause.** The unit of w is 1/256. The check allowed for a rounding error of 1 in each row, which is a fifth of a w of 5.

**Fix.** A row whose w or k rounds by over 1% is refused, with the advice to scale the column. That is not enough, because 1/64 rounds exactly. So the allowance is also
at most 1/256 of W, as at the weight 1. With propensities it is 1/100, because their rounding differs by treatment. Replays of 0.6.0 keep the old allowance.
Scaling the weights automatically would have changed the meaning of `max_cost` and of sizes.

**Test.** `test_weights_beyond_the_precise_range_are_refused_until_they_are_scaled`, `test_constant_factor_of_the_weights_keeps_the_verdicts`.

**Cost.** Most tables with a weight under 0.2 must be scaled. Weights that span more than 327,680 to 1 may fit no scale.
