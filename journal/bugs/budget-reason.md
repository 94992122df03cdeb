# A budget's reason lacked parentheses

**Found by** an independent tester (`budget_reason_lacks_parentheses`).

**Symptom.** `income > 30 or missing and score > 771` was also true for the rows that were denied the offer.

**Cause.** The caller appended the threshold to a finished rule.

**Fix.** `describe_rule` takes the last condition, and so knows that it writes a conjunction.

**Test.** `test_reason_of_budget_holds_exactly_for_its_rows`.

**Cost.** None.
