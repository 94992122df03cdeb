# Python's evaluation marked the treatment without limits as assigned

**Found by** an independent tester (`python_evaluation_ignores_allocation`).

**Symptom.** `Evaluation.leaves` assigned `cash` in a leaf where no row gets it.

**Cause.** It read the leaf's `treatment` instead of its allocation's.

**Fix.** It reads the allocation, as `Policy.leaves` does. `Evaluation.allocation` has the selection's rows and uplift, which no table had.

**Test.** `test_python_evaluation_assigns_the_allocated_treatments`.

**Cost.** None.
