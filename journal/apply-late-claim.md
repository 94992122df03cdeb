# A cancelled job's late _JOB refuses the next job (open)

**Found by** an independent tester of the core's fixes: `late_claim_of_cancelled_job`.

**Symptom.** An apply job was cancelled during a slow claim, and its output deleted. The next job with that output was refused: "it is not empty".
Release 0.4.1 does the same.

**Cause.** The running `store_identity` writes `_JOB` after the deletion, and nothing removes it.

**Fix.** None has been tried, for lack of time. Delete the output again, or name another.

**Test.** `test_late_claim_of_cancelled_job_does_not_refuse_next_job` is expected to fail.
