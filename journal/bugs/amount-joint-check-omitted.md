# Amounts and weights had no joint check

Found by an independent tester (`amount_joint_confounding_accepted`).

**How it showed.** `evaluate` gave an uplift of 9.79 [8.50, 11.08] for a true 0. The same rows were refused with a label.

**Cause.** With sums, the scan returned before it created the joint scorer.

**Fix.** The scores use [outcome levels](../outcome-levels.md). With weights, the treatments' weighted mean scores are compared. Without weights, the refusal names the column that adds the most.

**Tests.** `test_each_command_keeps_its_verdict`, `test_checks_propensities_along_bytes_and_over_features`.

**Cost.** A second read of the named columns. With weights it cannot end early.
