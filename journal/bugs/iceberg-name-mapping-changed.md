# A later schema changed a tagged snapshot of imported files

**Found by** an independent tester (`name_mapping_change_breaks_verify`): `verify` exited with 4, and a rerun found a column missing in all rows.

**Cause.** Iceberg keeps one name mapping, and writers move a name to the field that has it last. Each snapshot was read with the current one.

**Fix.** `verify` passes the stored names of the bundle's inventory, which also repairs bundles of 0.6.0. From reader version 6, a selected schema gets back
the names that later schemas have moved. The public table `name_mapping` shows the same mistake in PyIceberg: it gives nulls for the first snapshot, and the
values with the metadata file of that time. That file is now the test's oracle.

**Test.** `test_bundle_verifies_with_the_name_mapping_that_it_recorded`, `test_snapshot_of_imported_files_keeps_its_columns_after_a_schema_change`.
