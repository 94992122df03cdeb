# CSV input on S3 exceeds a low memory limit

**Found by** a tester of the memory limit. Release 0.4.1 does the same. The bug is open.

**Symptom.** A job on two CSV objects with 600,000 x 20 values peaks at 86 to 90 MiB with `--memory-limit 64MiB`, and at up to 102 MiB with 96 MiB.
With gzip, it peaked at 276 MiB with 256 MiB. The uncompressed files stay within the limit on a local disk.

**Cause**, from the source. `FileInspector::inspect_shared_files` scans 8 blocks of S3 objects for each thread, and up to 32.
Each `BlockScanner` has a buffer of over 4 MiB that no budget counts. A peer's share, in `inspect_requested_files`, uses the same scanners.

**Test.** `test_csv_job_stays_within_smallest_memory_limit` is expected to fail.
