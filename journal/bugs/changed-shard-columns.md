# A changed shard read some columns of its unchanged files again

**Found by** a developer, while restoring the promise that only new files and moved rows are read. After one of 10 files was removed, a job read 5% of the other nine.

**Cause.** Classes and strata were cached for a whole shard, and only bins were copied from overlapping shards.

**Fix.** Both are now copied too. A source with invalid rows or too many strata is not used, so refusals still come from the files.

**Test.** `test_changed_shard_reads_only_checked_columns_of_its_unchanged_files`.

**Limit.** A column in `treatment.check_columns` is cached as one histogram for a shard, from which no file can be subtracted. It is still read again.
Three fixes were rejected by reasoning, and none was built:

| Cached instead | Why not |
|---|---|
| A histogram for each file of a shard | It would pass the test, but shards are cut by row number, so a file that spans a moved boundary is still read. A histogram also has up to 2^18 counters, which for many small files would evict the bins |
| Each row's histogram bin | The remaining rows may need finer bins than the old shard had, so a refusal would depend on the cache |
| Each row's key | It is exact, but takes 8 bytes for each row and column, and needs the admission and spilling rules of bins |

**Cost.** One search of the shard history for each shard whose classes or strata are not cached.
