# `cancel` on a full store, `gc` on a blocked worker, and temporary files

**Found by** a review.

| How it showed | Cause | Fix |
|---|---|---|
| `cancel` got 503 on a full store | It needs an audit entry and an outcome | It frees space as `token revoke` does, but only if a probe finds the store full, and while over half of the ballast is left: any analyst can cancel, and `gc` needs the rest. Both now restore the ballast after a failure too |
| `gc` waited for its whole `--timeout` on a worker whose `fsync` blocked | A run may be long, so one attempt has the whole timeout | In a directory, the run begins with a write that has 5 s, and else answers 503. Halving the attempt's timeout would have failed long runs |
| The `.tmp-` files of killed writers stayed for ever | The store's listings omit them | `gc` walks the directory, and removes those that begin like an object and precede the cutoff by an hour |

**Left.** A store on which `gc` has never run has no ballast, so `cancel` gets 503 there until it has. A write that begins to block during a run still takes the timeout.

**Test.** `test_cancels_jobs_on_full_volume_and_leaves_space_for_gc`, `test_runs_on_another_worker_if_the_writes_of_the_first_block` and `test_removes_only_old_temporary_files_of_the_store`.
