# A replaced file was counted after the clean-up of a log

**Found by** an independent tester (`replaced_file_outside_other_log`).

**Symptom.** One worker had an old copy of a Delta table, and another a later copy without the early commits. A file and its replacement gave 2,000 rows of a table with 1,000.

**Cause.** Neither log named the other worker's file, so each took it for [a file of another table](table-files-on-two-workers.md).

**Fix.** Only a complete history shows that. A worker whose Delta or Iceberg table has expired snapshots refuses a named file in its directory that it does not know. Comparing the tables' ids would spare separate tables at one path, but needs them in the workers' reports.

**Test.** `test_file_that_a_cleaned_log_may_have_replaced_is_refused` and `test_file_of_another_worker_is_refused_if_an_expired_snapshot_may_have_had_it`.
