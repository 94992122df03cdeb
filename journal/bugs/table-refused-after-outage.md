# A job on an S3 table was acknowledged during an outage, and then refused

**Found by** a rerun of an independent tester's script (`known_bugs`, K21). No release had it.

**Cause.** If S3 did not say whether the path was a table, the job was accepted without the last commit, which nothing could supply later.

**Fix.** The submission gets 503, and clients retry.

**Test.** `test_commit_on_s3_after_the_acknowledgment_does_not_count[outage]`.

**Cost.** No job with a single S3 path is accepted during an outage, whether it is a table or not, unless it cites an inventory or a snapshot. A denied listing or a missing bucket still leads to the late refusal of a table.
