# Decoded files and connections used up the descriptors

**Found by** an independent tester of the connectors (`compressed_csv_exhausts_descriptors`), and one of limits.

**Symptom.** A job on 5,000 small `.csv.zst` files never finished with 4,096 open files: the worker could not open its own
store. About 1,000 idle connections did the same under a limit of 1,024.

**Cause.** Each decoded file held a descriptor and its disk space until the memory cache evicted it, so more memory made it
worse. The connection limit followed only `--memory-limit`.

**Fix.** `compute_descriptor_budget` divides RLIMIT_NOFILE between input files, decoded files, connections and the rest.
`TemporaryFilePool` closes the least recently used decoded files beyond their share, beyond `--disk-limit`, or beyond half of
the space in `TMPDIR`. A later read decodes the file again, as after corruption. Files that are in use, or have been idle for
less time than their decoding took, keep their space: otherwise each block of a large file would decode all of it.

**Test.** `tests/integration/test_descriptor_limit.py`.

**Cost.** A file may be decoded more than once. Below 16,384 descriptors, a worker allows at most a quarter of them as connections.

## S3 connections

**Found by** an independent tester of the core (`s3_connections_exhaust_descriptors`).

**Symptom.** With a hard limit of 1,024 and an S3 store, 55 to 83 of 180 small jobs ended, and the worker accepted no connection.

**Cause.** Each of two clients kept up to 256 libcurl handles with three descriptors each.

**Fix.** A client has one handle for each 32 descriptors of the limit, and further requests wait for one.

**Test.** `test_s3_connections_stay_within_their_share`.

**Cost.** Fewer concurrent S3 requests below a hard limit of 8,192. Input in several regions has a client for each.
