# `verify --input` changed the type of a partition column

**Found by** an independent tester of operations. The input had `model=2.9/` and `model=2.10/`, and the filter kept the
second. With only that directory, `verify` reported that the data differs.

**Cause.** All directories of a job decide a column's type, so `2.10` alone was the decimal 2.1.

**Fix.** `verify` names the columns that the bundle's inventory reads as spelled in the new `input.text_partitions`. In
any job, a directory now also equals a filter's string that is spelled like it.

**Test.** `test_filter_values.py`, with the column as a filter and as a feature.

**Cost.** One more key in the job. Workers of earlier releases refuse it.
