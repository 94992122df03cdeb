# A full store lost its ballast, and kept tokens valid

**Found by** an independent tester (`default_gc_spends_ballast`, `revoke_fails_on_full_store`), before the release.

| How it showed | Cause | Fix |
|---|---|---|
| After a nightly `gc` that found nothing to remove, and once another program had filled the volume again, `gc --include succeeded-jobs` exited with 3 | The run's audit entry took part of the ballast's space, so an equal ballast did not fit, and none was stored | Store the largest that fits, in steps of 16 KiB, and warn. A later run enlarges it |
| `token revoke` exited with 3, while the token still read results | It needs two writes | It frees space as `gc` does |
| In one run of `test_removes_results_from_full_volume`, `gc` removed three jobs and reported one. Twelve repetitions passed | Inferred, not traced: concurrent tombstones each need a temporary file, and the client's retry reports only its own removals | After a failure, the run stores the remaining tombstones one at a time |

**Cost.** Each run on a store that stays full still uses the space of its audit entry, so the ballast lasts for a limited number of them. `cancel` still gets 503.

**Test.** `test_run_that_frees_nothing_leaves_space_for_the_next`, `test_revokes_token_on_full_volume` and `CountsAllJobsIfConcurrentTombstonesLackSpace`.

On a MinIO that had filled its own tmpfs, `gc` removed three jobs in 30 s, and `token revoke` took 29 s, in one run each. That needed a longer request: with the short one, it gave up after 40 s. It has [a bound](revocation-waits-for-one-worker.md).
