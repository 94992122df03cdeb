# A colleague's `verify` blocked a promotion

Found by an independent tester (`colleague_rerun_blocks_promotion`).

**How it showed.** An analyst's `diff --require-improvement` was refused once another user had computed the same policy.

**Cause.** The client compared the files, and could not read that job.

**Fix.** The worker compares them for all jobs of the policy, and returns only the verdict ([training overlap](../training-overlap.md)). The commands no longer list the newest 1,000 jobs for each evaluation.

**Tests.** `test_file_overlap_depends_on_neither_reruns_nor_tokens_nor_gc`.

**Cost.** A user who holds a policy learns whether files that the token may read trained it.
