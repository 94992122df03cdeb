# A clean-up of the log refused a job on the current Delta version

**Found by** an independent tester, in 1 of 174 jobs on S3 with `delta.logRetentionDuration` of 2 s.

**Cause.** A checkpoint and the removal of older commits followed the listing of the log, and an absent commit meant an expired snapshot.

**Fix.** The resolver lists the log again, and continues if a later checkpoint now serves.

**Test.** `test_job_survives_a_checkpoint_and_a_clean_up_after_the_listing_of_the_log`.
