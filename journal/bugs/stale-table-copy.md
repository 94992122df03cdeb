# A stale copy of a table was read

**Found by** an independent tester (`stale_table_copy_not_compared`, `table_identified_by_inode_only`): 1,000 or 2,000 rows, depending on the accepting worker.

**Cause.** A table's listing had only its directory, which workers compared by inode, and no peer was asked.

**Fix.** The listing has the last commit. A worker has the table only if it has that file, and a later commit that is older than the listing refuses the job. See [the design](../table-identity.md).

**Test.** The first three tests of `test_table_views.py`.

**Cost.** Off network file systems, the submission of a table waits for one comparison by each worker, and so for the failure timeout beside a silent one.
