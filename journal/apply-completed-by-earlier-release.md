# A job was cancelled or refused beside an earlier release's `_SUCCESS`

**Found by** an independent tester of operations: `restored_old_apply_cancelled_with_success`.

**Symptom.** An earlier release completed the output, and a restore or a crash lost the outcome. A cancellation then gave `cancelled`. A job of 0.2.0 was
refused even without one, because its `_SUCCESS` has fewer keys.

**Cause.** A `_JOB` of format 1 does not name the record, so it was never taken as evidence of a commit.

**Fix.** That file has a digest of the request and the inventory. `legacy_request.cc` recomputes it in both encodings that were released. If it matches, the
existing `_SUCCESS` is the job's commit and its result.

A job without a pin has no digest: the `_SUCCESS` may then be from a lost job with the same request id on earlier input, and nothing tells the two apart.
A cancellation before such a job has pinned its input still gives `cancelled`, which is safer than a stale result.

**Test.** `tests/integration/test_old_apply_jobs.py`, on files that each release wrote. The case without a pin is an expected failure.

**Cost.** The cache key encodings of four releases stay in the source.
