# A worker that could only renew its lease kept its jobs

**Found by** an independent tester of the core: `member_cannot_read_store` and `member_at_thread_limit`.

**Symptom.** One of three workers could not read the store, or start threads. Its one-member jobs never ended, and new jobs still chose it.

**Cause.** While an only member holds a lease, only it proposes a plan. A proposal needs reads, listings and four threads, but a renewal only a put.

**Fix.** If a proposal's store call fails, a call waits for a thread, or the worker is stalled, the next renewal first reads the marker, lists its own
lease and starts four threads. Until that succeeds, it renews nothing, so others resume its jobs as after a crash. A fault of one job passes the check.
A takeover by the scanner was not built, because new plans would still have chosen the worker.

**Tests.** `test_jobs_succeed_beside_worker_that_cannot_read_store` and `test_jobs_succeed_beside_worker_at_thread_limit`.

**Cost.** One read and one listing for each such renewal. New plans cannot use the `local://` files of a worker that fails the check.

## One unreadable prefix

**Found by** an independent tester of that fix: `store_prefix_denied_on_member` and `only_member_cannot_save_outcome`. A worker that could not read
`records/` or `outcomes/` kept its one-member jobs.

**Cause.** The check read only the marker, and a failed save requested no check.

**Fix.** The check also looks up and reads an absent key below both prefixes. A failed save requests it, unless the output of `apply` failed.

**Test.** `test_jobs_succeed_beside_worker_that_cannot_read_prefix`.

**Cost.** Four more store calls for each check.

**Limit.** The check does not detect a worker that is denied only existing objects, or other prefixes.
