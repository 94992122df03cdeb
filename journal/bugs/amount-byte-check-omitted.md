# Amounts and weights had no byte check

Found by an independent tester (`amount_ramp_up_along_text_id`).

**How it showed.** A ramp-up along `ORD-2023-0000001` gave an uplift of 6.94 [5.93, 7.95] for a true 0.

**Cause.** With sums, only the hashed value bins of a text were checked.

**Fix.** The byte groupings count [outcome levels](../outcome-levels.md), and with weights their n, W and A.

**Tests.** Every table of `test_name_blind_checks.py`, through `create_evaluator`, and `test_refuses_ramp_up_that_changes_only_the_size_of_rare_amounts`.

**Cost.** See the design entry.
