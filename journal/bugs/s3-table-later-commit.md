# An acknowledged job on an S3 table counted a later commit

**Found by** an independent tester (`k21_s3_table_counts_later_commit`): 3,500 rows instead of 3,000.

**Cause.** A table on S3, or one whose resolution had failed at the submission, was resolved when the job started.

**Fix.** The job's record has the last commit, and the resolver ignores later ones. See [the design](../table-identity.md).

**Test.** `test_commit_on_s3_after_the_acknowledgment_does_not_count`, `test_commit_after_the_listing_does_not_count`.

**Cost.** The submission of one S3 path takes up to two listings, and that of a table also lists its log. During an outage it takes 10 s.
