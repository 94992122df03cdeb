# A filter on the outcome was accepted

A lead of an independent tester.

**How it showed.** `evaluate --filter 'profit < 10000'` estimated an uplift on rows that the treatment had selected.

**Cause.** Only declared `after_columns` were refused in a filter.

**Fix.** `run`, `evaluate` and `diff` refuse any condition on an amount, and one on a label that leaves only one label. A condition that removes only unknown labels stays valid: it is the documented remedy for them, and removes no row that could be counted.

**Tests.** `test_refuses_filter_on_outcome`.

**Cost.** Such a job needs `treatment.check_balance=false`, or other input.
