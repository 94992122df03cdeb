# An Iceberg table with `write.metadata.path` was read as plain files

**Found by** an independent tester (`k19_iceberg_metadata_elsewhere`): 5,000 rows instead of 2,000.

**Cause.** Only `metadata/` marked a table.

**Fix.** From reader version 6, the name that Iceberg's writers give a data file marks its directory, as those of DuckLake and Paimon do. Field ids in the footer
were rejected as evidence, because plain exports have them too.

Other names leave no trace. Take a Delta table whose log the credentials may not list, and a plain directory with the same `part-N-UUID.parquet` files
under the same policy. Each request gets the same response, and only the second is right to count whole. That holds too for a file that a table elsewhere has imported.

**Test.** `test_data_files_are_refused_without_their_metadata`.

**Cost.** An export that keeps those names must be renamed.
