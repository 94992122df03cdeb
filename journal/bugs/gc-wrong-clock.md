# One wrong clock made `gc` remove new results

**Found by** an independent tester (`gc_clock_skew_removes_new_results`).

**Symptom.** `gc --older-than 30d` removed a result that was seconds old.

**Cause.** It compared the clocks of two workers.

**Fix.** The store's clock must agree: see [gc-proofs.md](../gc-proofs.md).

**Test.** `test_wrong_clock_of_a_worker_makes_nothing_old` and `test_old_modification_times_make_no_job_old`.

**Cost.** One probe and one more listing of `outcomes/` for each run. A restore may renew the ages.
