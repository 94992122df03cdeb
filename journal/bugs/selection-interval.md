# A budget selection's interval could have no width

**Found by** an independent tester (`budget_uplift_interval_has_zero_width`).

**Symptom.** A selection without any amount had the uplift -8 [-8, -8].

**Cause.** The typical squared amount came from the selection instead of all evaluated rows.

**Fix.** `describe_moment_values` takes the total as an argument.

**Test.** `test_selection_has_the_interval_of_the_same_rows_as_a_leaf`.

**Cost.** None.
