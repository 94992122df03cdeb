# An output's outage stopped workers or the job

**Found by** independent testers of request histories and of the source: `output_outage_expires_leases` and
`sole_member_cannot_commit`.

**Symptom.** While an S3 output was down, `/healthz` gave 503 on every member. If only the sole member had lost access, the job
stayed in phase `save` beside idle workers.

**Cause.** `_SUCCESS` was written as part of the save, which counts as a pending write to the store and never moves to a worker
outside the plan.

**Fix.** The commit is a task, so it moves like one whose rows are unreadable. The job is then `waiting`, with the output's error.
Requests to the output are retried for 2 s instead of 30 s, because they occupy compute threads.

**Test.** `tests/fault/test_apply_commit.py`.

**Cost.** An S3 outage of more than 2 s starts a new epoch, which repeats one pass. A request that gets no answer still occupies
its thread until the stall timeout, and a blocked file system until it returns.
