# A job never ended after its temporary workers were killed with their command

**Found by** an independent tester (K64, `k64_killed_temporary_workers`).

**Cause.** Each command's workers have a pool of their own, which no later worker joins.

**Fix.** The temporary worker of a command that waits for such a job adopts it, once all leases of that pool have expired. Cancelling it instead would end the job of workers that are only paused.

**Test.** `test_result_resumes_job_whose_temporary_worker_was_killed_with_its_command`.
