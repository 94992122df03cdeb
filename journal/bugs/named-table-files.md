# Files that a job named one by one skipped their directory's guards

**Found by** an independent tester, in four ways. Deleted rows counted under `local://` (`local_file_ignores_deletes`). Two versions of a Hudi file counted
(`named_hudi_files_counted`), and so did files of two expired snapshots (`expired_files_listed_together`). A list lost an Iceberg default (`listed_files_lose_iceberg_default`).

**Cause.** The check of named files skipped `local://`, knew only Delta and Iceberg, took files that no snapshot has for strangers, and compared only stored columns.

**Fix.** One check serves all schemes, and each holder runs it on its `local://` files. Files outside a Delta or Iceberg table get the markers of a listing,
which include unfinished writes and Databricks' commits. It is no part of the listing, because `verify` names every file and must not repeat it.

**Test.** `test_named_table_files.py` under each scheme, `test_files_of_expired_snapshots_are_not_read_together`, `test_list_of_files_does_not_lose_a_default`.

**Cost.** On S3, each directory with named files outside a table takes up to 9 small listings instead of 2, and each directory above it up to 5. Several plain files in a table's directory are refused.
