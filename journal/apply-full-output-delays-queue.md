# Open: `apply` jobs with a full output delay other jobs

**Found by** an independent tester of the core, once.

**Symptom.** Behind 24 such jobs on three workers of 512 MiB, a training job took 41 failure timeouts, twice in a row.

**Cause.** Each admitted job keeps its memory for the stall timeout, 20 failure timeouts, before `Proposer::handle_unreachable_rows` suspends it.
A later job waits that long for each group of them that precedes it in the queue.

**Test.** `test_jobs_with_a_full_output_yield_their_memory_before_the_stall_timeout` is expected to fail.

**Possible fix, not yet tried.** A member whose last error is the output's, and whose admission queue is not empty, says so in its poll reply.
The proposer then suspends the job after one failure timeout. An `apply` job has no shard state to lose.
