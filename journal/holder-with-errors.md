# A holder's I/O errors count as a deletion

**Found by** an independent tester of the [confirmation of deletions](deleted-shared-files.md) (`holder_io_error_refused_as_deleted`).

**Symptom.** The only worker that sees a shared file gets errors for 20 failure timeouts, and the job is refused as if the file were deleted.

**Cause**, from the source. Its reply to a poll counts as a completed lookup, and `look_up_file` ignores the error code.

**Open.** No fix was tried. One would ask every worker for the file before the refusal, and take an error for no answer.

**Test.** `test_job_waits_while_only_holder_gets_errors`, which is expected to fail.
