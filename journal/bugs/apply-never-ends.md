# An `apply` job could neither end nor be cancelled

**Found by** an independent tester (K60 `k60_deleted_bucket_blocks_apply`, K62 `k62_corrupt_commit_blocks_apply`).

**Cause.** Every outcome needs the job's decision, and after a commit its `_SUCCESS`. A corrupt `commit` and a missing bucket both counted as outages.

**Fix.** A corrupt `commit` is followed by a next key, as an outcome is. Only `abort_output` writes there: a commit if the output has `_SUCCESS`, and else an abort. Deleting the
object instead would let two workers delete each other's decisions. A cancellation that finds no bucket ends the job, and its error says that the bucket may return with a complete output.

**Tests.** `test_job_with_corrupt_commit_ends_as_its_output_shows`, `test_committed_job_can_be_cancelled_after_deletion_of_its_bucket`.

**Not changed.** Without a cancellation the job still waits for its bucket, because a server [without its volume](apply-missing-bucket.md) gives the same answer.
