# A link `_committed_ID` was read outside a token's prefixes

**Found by** an independent tester (`commit_marker_read_outside_prefix`).

**Symptom.** Beside data files that a job named one by one, the link's target was read, and the refusal told which of the names its `removed` list had.

**Cause.** A token's prefixes may name only the data files, so their commit was read without any scope.

**Fix.** The opened file must be within the token's prefixes, or in the directory of the data files.

**Test.** `test_reads_commit_beside_named_file_unless_it_links_outside`.
