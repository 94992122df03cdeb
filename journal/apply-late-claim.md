# A cancelled job's late _JOB refuses the next job

**Found by** an independent tester of the core's fixes: `late_claim_of_cancelled_job`.

**Symptom.** An apply job was cancelled during a slow claim, and its output deleted. The next job with that output was refused: "it is not empty".
Release 0.4.1 does the same.

**Cause.** The running `store_identity` writes `_JOB` after the deletion, and nothing removes it.

**Fix.** A job replaces a `_JOB` that is the directory's only permanent file, if the store has an abort for its record.

**Test.** `test_late_claim_of_cancelled_job_does_not_refuse_next_job` and `test_claim_without_parts_is_replaced_only_after_its_job_has_ended`.

**Cost.** The removal is not atomic with its check. If it is delayed past another worker's claim, it removes that claim, and an unfinished job is refused.
That is open: `test_late_removal_of_unused_claim_keeps_new_claim` is expected to fail.

## A malformed claim left the job waiting

**Found by** an independent tester of this fix: `malformed_claim_waits`. With an empty `job_id` in `_JOB`, a job was unfinished after 60 failure timeouts.

**Cause.** `claim_output` built a store key from that id, and the invalid key counted as a store outage.

**Fix.** A claim with an invalid id is never replaced, so the output is refused as not empty.

**Test.** `test_claim_with_invalid_job_id_refuses_job`.
