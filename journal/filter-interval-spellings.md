# A filter missed the other spelling of its interval

**Found by** an independent tester of the clients (`policy_filter_misses_other_spelling`).

**Symptom.** A policy's filter `band != "(-1, 90]"` removed nothing from the DataFrame's own CSV file, which has `(-1.0, 90.0]`.

**Cause.** Only splits were checked for such spellings. Filters compared bytes.

**Fix.** From reader version 4, equality ignores `.0` in an interval's bounds, also in exported SQL.

**Test.** `test_interval_equals_its_other_spelling`, for jobs and for SQL.

**Cost.** None in format or protocol.
