# An Iceberg directory gave a failed commit or a dropped table

**Found by** an independent tester (`recreated_iceberg_table_reads_dropped`, `k20_iceberg_failed_commit_counted`): 4,000 rows instead of 500, and 3,500 instead of 3,000.

**Cause.** The directory meant its highest metadata file. The search for other histories skipped each file with a successor by number, so
the dropped table's file 2 passed for the successor of the new table's file 1.

**Fix.** A directory needs a hint, a `vN` sequence or a snapshot id. A successor must also be no older than its predecessor. See [the design](../table-identity.md).

**Test.** `test_directory_without_hint_needs_a_metadata_file_or_an_id`, `test_table_that_was_created_again_does_not_give_dropped_rows`.

**Cost.** A job that named the directory of a catalog's table must name its metadata file, or pass the PyIceberg table.
