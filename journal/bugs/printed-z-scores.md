# Printed z scores lacked the design effect

**Found by** an independent tester (`z_scores_ignore_design_effect`).

**Symptom.** With 36 rows a customer, `show` printed z = 8.42 for a treatment that lacked z > 2. The policy had used 1.40.

**Cause.** The renderer copied some members of the settings, and omitted `treatment`.

**Fix.** It copies that member too.

**Test.** `test_printed_z_score_has_the_design_effect`.

**Cost.** None.
