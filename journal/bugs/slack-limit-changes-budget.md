# A limit that cannot bind lowered a budget's value

**Found by** an independent tester (`slack_limit_changes_budget`).

**Symptom.** A `max_cost` above the greatest possible cost changed the value from 8387.488 to 8387.400.

**Cause.** Each limit divides the size of the exact search, and a second one disables the neighborhood search.

**Fix.** Format 3 first removes the limits that no assignment exceeds. One that some assignment exceeds, but not the optimum, still counts.

**Test.** `KnapsackTest.IgnoresLimitThatNoAssignmentExceeds`.
