# A job was cancelled or refused beside an earlier release's `_SUCCESS`

**Found by** an independent tester of operations: `restored_old_apply_cancelled_with_success`.

**Symptom.** An earlier release completed the output, and a restore or a crash lost the outcome. A cancellation then gave `cancelled`. A job of 0.2.0 was
refused even without one, because its `_SUCCESS` has fewer keys.

**Cause.** A `_JOB` of format 1 does not name the record, so it was never taken as evidence of a commit.

**Fix.** That file has a digest of the request and the inventory. `legacy_request.cc` recomputes it in both encodings that were released. If it matches, the
existing `_SUCCESS` is the job's commit and its result.

A job without a pin has no digest: the `_SUCCESS` may then be from a lost job with the same request id on earlier input.
Its cancellation therefore builds an inventory of the current input, as a resumed job would. If the input has changed, that `_SUCCESS` is not the job's result,
and the job is cancelled. If the input or the store is unavailable, the cancellation gets 503. Storing that inventory as the pin failed for release 0.3.0,
whose reader version only a worker of the job's pool knows, so both candidate versions are compared.

**Test.** `tests/integration/test_old_apply_jobs.py`, on files that each release wrote.

**Cost.** The cache key encodings of four releases stay in the source. Such a cancellation inspects the input up to twice.
