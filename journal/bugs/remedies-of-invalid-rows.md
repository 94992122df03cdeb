# Invalid amounts and weights had one harmful remedy

**Found by** an independent tester (`ordinary_weights_refused`, `null_amounts_misdiagnosed`).

**Symptom.** Weights that sum to 1, and empty amounts, were to be excluded by a filter. That turned an uplift of 8.63 into -0.19. `init` blamed an unknown label.

**Cause.** One message served every cause, and `init` classified rows without the validation step.

**Fix.** The first invalid row's cells select the remedy. Only rows with the weight 0 may be filtered. `init` validates jobs with sums.
Two other messages no longer advise `min_z_score` 0 or strata to a job that has them.

**Test.** `tests/integration/test_weight_refusals.py` applies the remedies, and checks the estimates.

**Cost.** None.
