# A Delta log with only a checkpoint was refused on S3

**Found by** an independent tester (`checkpoint_only_s3_table_refused`), in the change that fixed a table's snapshot at the submission. No release had it.

**Cause.** The acceptor recorded no last commit, which also means that S3 did not answer. The refusal advised to submit the job again, which never helped.

**Fix.** It records a commit without a name. The resolver then ignores all commits, and the checkpoints that follow them.

**Test.** `test_commit_on_s3_after_the_acknowledgment_does_not_count`, with `only_checkpoint`.
