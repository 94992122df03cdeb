# After a restore, a job had a lost job's readers

**Found by** an independent tester (`restore_keeps_cached_job_owner`).

**Symptom.** A token read the policy of data outside its prefixes, and the submitter got 404.

**Cause.** Workers cached the owner by the job id, which a restore frees.

**Fix.** The cache is gone.

**Test.** `test_job_that_reuses_lost_request_id_has_its_own_readers`.

**Cost.** One read of the record for each request of a token, other than an admin's, that names a job.
