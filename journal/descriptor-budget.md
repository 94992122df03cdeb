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
