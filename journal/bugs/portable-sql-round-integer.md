# The PostgreSQL and Spark queries failed for a filter's round large integer

**Found by** an independent tester (`portable_sql_fails_for_round_large_integer`).

**Symptom.** `batch_time_ns >= 1700000000000000000` failed for an equal `bigint`.

**Cause.** A policy's operand that is its float64's shortest decimal may be rounded, so it is not marked as exact. `apply` still accepts a cell with the same digits, but the query had no such case.

**Fix.** A tie is decided as `TieFilter` does: by equal digits, by a float cell and a shortest decimal, or by two exact integers.

**Test.** `test_filter_compares_round_large_integer`.

**Cost.** None.
