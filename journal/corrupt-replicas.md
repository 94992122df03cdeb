# A corrupt `local://` replica refused a job, or was counted

Found by an independent tester of values (`corrupt_replica_refuses_job`), who also suspected the second effect.

**How it showed.** One inverted bit on one disk refused a job although an intact replica was live. Nothing checked a replica without
page checksums, such as a CSV file, so its corrupt values could enter a result.

**Cause.** A replica's digest was cached by its status, which a disk's fault does not change.

**Fix.** Each job hashes a replica before it first reads it, and again after a decoding error. A mismatch makes that copy unavailable,
so another worker reads the rows. A file without a replica has no digest, and is not checked.

**Test.** `test_replica_that_is_corrupt_without_a_new_status_is_not_read`, for Parquet and CSV.

**Cost.** A job reads each replicated file that it uses once more, in full, on each worker that reads from it. Jobs whose bins are all
cached read nothing. With reader versions 1 and 2, that holds for every `local://` file.

**Follow-up.** A changed shard reads its label and treatment columns again, so it also hashes the files whose bins are cached. With one
new file beside three cached ones, a worker read 7.6 times the size of a file, and 2.0 in release 0.4.1 (`rchar`).
`test_promises_hold_while_files_and_workers_change` detects reused bins by `input_bytes_read`, and failed. That figure now omits this
hashing, as it does that for inventories and pins. This changes only the accounting: the reads remain, which the `kernel` case of
`test_job_reuses_cached_bins_of_replicas` shows as an expected failure. Avoiding them needs checksums of blocks.
