# A changed shard read some columns of its unchanged files again

**Found by** a developer, while restoring the promise that only new files and moved rows are read. After one of 10 files was removed, a job read 5% of the other nine.

**Cause.** Classes and strata were cached for a whole shard, and only bins were copied from overlapping shards.

**Fix.** Both are now copied too. A source with invalid rows or too many strata is not used, so refusals still come from the files.

**Test.** `test_changed_shard_reads_no_column_of_its_unchanged_files`.

**Open.** A column in `treatment.check_columns` is cached as one histogram for a shard, from which no file can be subtracted. It is still read again, which
that test shows as an expected failure. A histogram for each file was not tried.

**Cost.** One search of the shard history for each shard whose classes or strata are not cached.
