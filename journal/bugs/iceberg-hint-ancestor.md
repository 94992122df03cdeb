# A hinted Iceberg directory was read at an earlier commit

**Found by** an independent tester (`hinted_iceberg_reads_ancestor`), in the change that fixed a table's snapshot at the submission. No release had it.

**How it showed.** A Hadoop table was registered in a catalog, which continued `v4.metadata.json` with `00000-UUID.metadata.json`. The hint named that file, and the job counted
3,600 rows instead of 4,800 with exit code 0. A table that moves to a Hadoop catalog, and writers that give all files one number or none, have the same order of names.

**Cause.** Two rules chose the last commit. The submission took the highest name, and the resolver followed the hint. It found the recorded file among the current one's ancestors,
and took that for a commit after the submission.

**Fix.** `LastCommitFinder` follows the hint for the viewer, the S3 acceptor and the comparison of views, with the resolver's own test of a hint. The resolver returns to a recorded
ancestor only if the current file's name is also later, because a submission may read the hint while a writer replaces it.

**Test.** `test_hint_selects_the_current_file_whatever_the_order_of_names`, `test_listing_without_hint_does_not_select_an_ancestor`.

**Cost.** The submission of a hinted table on S3 reads the hint and lists `metadata/` again. If names have no order, a commit between the submission and the inventory may refuse the job.
