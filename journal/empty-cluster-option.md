# `submit --cluster ""` acknowledged a job that never ran

**Found by** an independent tester of the operator's tools (`submit_with_empty_cluster`).

**How it showed.** With an unset shell variable, the job went to a temporary worker that exited at once. `run` silently used this machine and the default store.

**Cause.** An empty value counted as an absent option, also for a required one.

**Fix.** `--cluster`, `--store` and all required options refuse an empty value.

**Test.** `test_refuses_empty_cluster_or_store`.
