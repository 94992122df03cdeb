# A small holder of replicas refused a job whose large holder was busy or down

**Found by** an independent tester (`small_holder_refusal`). It was a regression of [this fix](unreachable-rows-wait-forever.md).

**Symptom.** After 20 failure timeouts, a job on replicated `local://` files was refused with "raise --memory-limit".

**Cause.** The proposer counted the time in which only workers that are too small offered the rows. Busy and absent workers offer none.

**Fix.** That time starts again while any worker is busy, silent, draining or missing from the pool.

**Test.** `test_job_waits_for_absent_large_holder_beside_small_holder_of_replicas`. The tester's script covers the busy holder.

**Cost.** If the pool has lost any worker for good, such a job waits until it is cancelled.
