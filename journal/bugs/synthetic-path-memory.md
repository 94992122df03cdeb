# Many `synthetic://` paths exceeded the memory limit

**Found by** an independent tester (`synthetic_paths_exceed_memory`).

**Symptom.** 2,000 paths of 10,000 features took over three times a limit of 256 MiB, on each worker that resumed the job.

**Cause.** A table and an index of its column names were built for every path at once.

**Fix.** The tables are cache entries, built when they are read, and a column's index is parsed from its name.

**Test.** `test_columns_of_synthetic_paths_are_charged` in `tests/integration/test_unbounded_requests.py`.
