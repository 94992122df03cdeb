# One stalled renewal delayed a takeover by 48 s

**Found by** an independent tester (`store_stall_delays_takeover`).

**Cause.** The lease's interval followed the latency of the last put. After a stall of 6 s it was 16 s, and the lease became overdue only after three intervals.

**Fix.** The estimate rises by at most a factor of 4, plus 250 ms, with each renewal.

**Test.** `test_job_of_paused_member_resumes_within_bound_after_stall_of_store`.

**Cost.** A store that becomes slow for good gets the longest interval two renewals later.
