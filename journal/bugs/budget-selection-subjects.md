# A budget's selection had its leaf's design effect

**Found by** an independent tester (`budget_selection_interval_ignores_subjects`).

**Symptom.** A threshold selected the customers with 30 rows each in a leaf with D = 12. Their uplift's interval was 0.11 wide instead of 0.18, and the policy's value was as overconfident.

**Cause.** [Leaves and cutoffs](intervals-of-frequent-subjects.md) had sketches of their subjects, but the two sides of a budget's threshold had none.

**Fix.** Each side has a sketch, and the greater of its factor and its leaf's.

**Test.** `test_budget_selection_of_the_subjects_with_most_rows_has_the_interval_of_single_rows`.

**Cost.** A policy with constraints divides the same counters among three times as many sketches.
