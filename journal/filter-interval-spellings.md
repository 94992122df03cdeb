# A filter missed the other spelling of its interval

**Found by** an independent tester of the clients (`policy_filter_misses_other_spelling`).

**Symptom.** A policy's filter `band != "(-1, 90]"` removed nothing from the DataFrame's own CSV file, which has `(-1.0, 90.0]`.

**Cause.** Only splits were checked for such spellings. Filters compared bytes.

**Fix.** From reader version 4, every comparison ignores `.0` in an interval's bounds, also in exported SQL.

A later tester found three more places, which are fixed too:

| Find | Symptom | Now |
|---|---|---|
| `respelled_filter_certifies_training_rows` | Two spellings of one operand passed for disjoint filters, so `diff` promoted a policy on its training rows | Such conditions are not disjoint, also for numbers and booleans |
| `python_interval_misses_manifest` | Under a cited manifest with the other spelling, every row was "any other text", and the tree lost its splits | The cell has that category's bin |
| `python_mixed_interval_column_not_matched`, `python_job_filter_conflicts_with_policy` | The client missed intervals beside text, and refused a respelled filter | It looks for any interval, and leaves filters to the program |

A third tester found that orderings still compared bytes, that two batches in one object column gave two categories, and that declared
treatments were not matched (`python_interval_ordering_drops_rows`, `python_equal_intervals_become_two_categories`,
`python_interval_treatment_refused`). Those are fixed.

That left two refusals with one cause: training equated the spellings, but routing compared bytes. A policy that took its spelling from a
cited manifest was refused on its training file (`interval_policy_refuses_training_file`), and `compare_policies` refused two policies with
different spellings.

Routing both spellings alike for every policy would silently change the decisions of an earlier policy whose training rows had both as two
categories, and nothing in a policy showed that. So from reader version 4 all spellings of a feature's interval share one bin, and a policy
that splits on one records `merges_interval_spellings`. The router and exported SQL follow that key. Earlier policies are routed as before.
A stratum needs no key: an unknown one was refused, so falling back to its other spelling changes no decision.

**Test.** `test_interval_equals_its_other_spelling`, for jobs and for SQL, `test_respelled_filter_is_no_holdout`, `test_python_frames.py`,
and the tests of intervals in `test_changed_columns.py`.

**Cost.** A new policy that splits on an interval has one more key, so another digest, and release 0.4.1 cannot read it.
