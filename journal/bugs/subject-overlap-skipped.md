# One deleted row disabled the refusal of subjects on both sides

Found by an independent tester (`subject_overlap_unchecked_after_one_deletion`). Two of that tester's leads had the same place.

**How it showed.** After one of 120,000 training rows was deleted, `diff` promoted a policy on its own customers. A subject whose treatment was redrawn, or whose column was excluded, was never refused. Beside an old policy with strata, the new one's filter was not used.

**Cause.** The rows under the policy's filter counted only if their number equalled the policy's, and the test was the statistical one for undeclared columns.

**Fix.** Any rows under the new policy's filter count. For a declared subject, one step samples 16,384 evaluated subjects by hash, and another counts their training rows, without reading labels. The scan's sample would not do: it has a few hundred subjects, most of them only in training.

**Tests.** `test_refuses_declared_subject_on_both_sides_whatever_its_rows`, `test_refuses_undeclared_customers_on_both_sides_after_a_deletion`, `test_diff_looks_for_training_rows_of_new_policy_beside_old_one_with_strata`.

**Cost.** Two reads of the subject column. New rows with a flag that is redrawn by row are refused too, because they look like rewritten training rows. An overlap of a few among far more than 16,384 subjects is missed.
