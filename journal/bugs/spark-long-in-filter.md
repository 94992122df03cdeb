# Spark needed minutes for an `in` filter

**Found by** an independent tester (`spark_in_filter_takes_minutes`).

**Symptom.** 1,000 integers took 186 CPU seconds on 6,000 rows.

**Cause.** The query had one `CASE` for each value, and Spark inlines the conversion into each reference.

**Fix.** The values that share a conversion form one `IN` list, and so do the operands of ties. The script now takes 17 CPU seconds.

**Test.** `test_filter_compares_round_large_integer[long list]` bounds the number of `CASE`s.

**Cost.** None.
