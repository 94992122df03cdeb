# `token revoke` waited for one worker until its timeout

**Found by** an independent tester (`revoke_does_not_fail_over`), before the release.

**Symptom.** If the first worker's `fsync` blocked, the command exited with 3 after its whole `--timeout`, without trying the second. The client of 0.6.0 succeeded after 3.2 s.

**Cause.** The [fix for a full S3 store](full-store-space.md) gave one request the whole timeout, and that worker still answered the probes.

**Fix.** A request gets 40 s, or half of the timeout if that is less, in addition to the usual response timeout.

**Test.** `test_revokes_token_through_another_worker_if_the_writes_of_the_first_block`.

**Cost.** Each such worker still delays the revocation by over 40 s at the default timeout. The run on a full MinIO, which took 29 s, was not repeated.
