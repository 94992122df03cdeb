# An interrupted overwrite was counted if the job named its partitions

Found by an independent tester (`staging_marker_above_partitions_ignored`).

**How it showed.** A directory had `.spark-staging-ID/` or `__magic_job-ID/` in its root, and only some partitions were replaced. A job on `day=1` and `day=2`, or on their
files, counted 1,500 rows. The states before and after the write have 1,000 and 2,000.

**Cause.** The ancestors of partition directories were probed only for whole names, such as `_temporary`. Both writers put a name with a varying end there.

**Fix.** From reader version 6, those ancestors are also probed for the two prefixes. That costs two requests on S3, or two reads of the directory, for each such ancestor.

**Tests.** `RefusesPartitionsBelowUnfinishedWrite`, `test_files_are_refused_as_their_directory_is`.
