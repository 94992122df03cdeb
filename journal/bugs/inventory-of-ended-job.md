# Workers took the inventory of a cancelled or refused job

**Found by** an independent tester (`ended_job_inventory_repeated`).

**How it showed.** Four workers hosted a job after repeated submissions. After a corrupt file had refused it, the three that waited each took the inventory again: 534 requests in the
next 25 s, at the rate that other jobs share. A cancellation had the same effect.

**Cause.** A holder that stops because the job has ended looks like one that has failed. The clean-up also removes the claims, so every waiting worker could store claim 1.
A cancellation was sent to the acceptor, but not to its successor.

**Fix.** A worker looks up the outcome before it stores a claim, and a cancellation also reaches the claim's holder.

**Test.** `test_cancellation_ends_the_inventory_on_all_workers`.

**Cost.** One store request for each takeover, and one or two for the cancellation of a job without a plan.
