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

**Follow-up.** The hashing at first counted in `input_bytes_read`, unlike that for inventories and pins, so
`test_promises_hold_while_files_and_workers_change` saw too few jobs that reused cached bins. It now has a reader without counters. The
reads themselves remain. `test_job_reads_only_the_replica_that_is_not_cached` shows that a cached file is not hashed.
