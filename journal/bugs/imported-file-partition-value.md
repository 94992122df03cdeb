# A partition value replaced the stored column of an imported Iceberg file

**Found by** an independent tester (`imported_file_overridden_by_partition`): a filter counted 1,000 rows instead of 500 or 2,000.

**Cause.** `add_files` derives partition values from statistics, which may be absent and ignore nulls. The stored column came first only with a field id, and pruning always trusted the value.

**Fix.** From reader version 6, the inventory omits the partition values that an imported file stores. A rule in the reader would have left pruning wrong,
because that opens no file. A file counts as imported if its table has a name mapping, unless it has field ids and is below `data/`.

**Test.** `test_imported_file_keeps_the_values_that_it_stores`.

**Cost.** One footer read for each file of a partitioned table with a name mapping. Such imported files are pruned only by row group.
