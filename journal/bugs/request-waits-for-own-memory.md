# `verify` of many files waited for its own memory

**Found by** a review.

**Symptom.** `verify` of 40,000 files got 503 from an idle worker of 256 MiB until its timeout.

**Cause.** The request lists every file. Its parsed document and its file list each fitted, but never together, and that counted as a busy worker.

**Fix.** The file list of an inventory request or a submission is compared with the memory that its own request leaves. If it can never fit, it is refused with
a limit for both.

**Test.** `test_verify_on_idle_worker_succeeds_or_names_sufficient_limit` in `tests/integration/test_false_refusals.py`.

**Cost.** `verify` can need a higher limit than the job did.
