# A worker whose store lacked a job's record kept stopping that job

Found by an independent tester of operations (`copied_cluster_recruits_original_workers`).

**How it showed.** A copy of a running cluster's store has the original's leases. If one of those workers became a plan's first member,
the job stayed at 0%.

**Cause.** That worker took the absent record for a job that a restore had removed, and answered every message with "finished". So the
members stopped again whenever a scan had resumed them.

**Fix.** A worker answers so only if its store has an outcome, or is unavailable. Without a record it declines polls, so the next plan omits it.

**Test.** `test_job_ends_although_the_store_of_its_first_member_lacks_the_record`.

**Cost.** Such a worker still interrupts the job once. After a restore, a late member finds in its own store that the job is gone.
