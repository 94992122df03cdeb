# A job was refused while the only large worker restarted

**Found by** a review.

**Symptom.** A job that only one worker could hold was refused for memory if it was submitted between that worker's SIGTERM and its restart.

**Cause.** A draining worker releases its lease. A proposer waited for a larger worker only if the pool had shrunk during the job.

**Fix.** Each worker remembers when its listings shrank, and a proposer counts the pool of the last 20 failure timeouts.

**Test.** `test_job_waits_for_graceful_restart_of_only_large_worker` in `tests/integration/test_false_refusals.py`.

**Cost.** Soon after any worker has left, a job that fits nowhere is refused 20 failure timeouts later. A submission that the acceptor cannot even parse or list
still gets 400 at once.
