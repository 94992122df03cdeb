# A busy worker refused a table on a healthy S3

**Found by** an independent tester (`busy_worker_refuses_s3_table`), in the change that fixed a table's snapshot at the submission. No release had it.

**How it showed.** At 4 requests a second, which is one of 600 workers' share of 2,400, and beside another job's inventory, a submission took 17 s over TLS. Over plain HTTP it took 10 s,
and the job was then refused because "S3 did not show its last commit". Release 0.6.0 accepted it at once.

**Cause.** The submission's listings waited in the request pacer behind the other job's requests, for longer than the probe's timeout of 10 s.

**Fix.** They are sent at once, and the pacer delays the next request by their intervals, which keeps the mean rate. The same submission takes under 0.1 s.

**Test.** `test_submission_does_not_wait_behind_the_paced_requests_of_other_jobs`.
