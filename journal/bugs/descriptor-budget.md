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
The disk limit [has since become a hard one](disk-limit-exceeded.md).

**Test.** `tests/integration/test_descriptor_limit.py`.

**Cost.** A file may be decoded more than once. Below 16,384 descriptors, a worker allows at most a quarter of them as connections.

## S3 connections

**Found by** an independent tester of the core (`s3_connections_exhaust_descriptors`).

**Symptom.** With a hard limit of 1,024 and an S3 store, 55 to 83 of 180 small jobs ended, and the worker accepted no connection.

**Cause.** Each of two clients kept up to 256 libcurl handles with three descriptors each.

**Fix.** A client has one handle for each 32 descriptors of the limit, and further requests wait for one.

**Test.** `test_s3_connections_stay_within_their_share`.

**Cost.** Fewer concurrent S3 requests below a hard limit of 8,192. Input in several regions has a client for each.

## Lease renewals waited for S3 connections

**Found by** an independent tester of the store (`s3_connection_wait_starves_requests`), as a regression of that share.

**Symptom.** At a hard limit of 1,024 and a store latency of 0.5 s, 170 clients polled a job. The worker's lease expired.

**Cause.** Renewals waited with the API's requests for 32 handles, which the SDK does not grant in order of arrival.

**Fix.** Below a limit of 8,192, the store's requests wait in a `ConnectionQueue`, which a renewal enters at the front.

| Single runs | Median request | Longest request | Longest time between renewals | Failed health checks |
|---|---|---|---|---|
| Before | 13.7 s | 56.5 s | 27.2 s | 7 |
| After | 15.2 s | 16.5 s | 5.0 s | 0 |
| Limit of 8,192, before and after | 3.0 s | 3.3 s | 4.5 s | 0 |

**Test.** `test_lease_renewal_precedes_requests_that_wait_for_s3_connections`.

**Cost.** The share still bounds the store's request rate, and a renewal still waits for one request to end.

## Stalled reads held the input's S3 connections

**Found by** the same tester (`stalled_input_holds_s3_connections`), also as a regression of that share.

**Symptom.** At a hard limit of 1,024, a job took 48 s beside three jobs whose GETs got no response, and 1.0 s at 8,192. The tester measured 30 s beside one.

**Cause.** One inventory takes all 32 handles, each for the stall timeout of 10 s, and its retries take them again.

**Fix.** A request takes a `ConnectionPermit` for its job, which holds at most three quarters of the connections that other jobs have left, and always one.
Order of arrival would put each read of the other job behind all stalled ones, and further handles would exceed the share.

**Test.** `test_stalled_s3_reads_leave_connections_for_other_jobs`.

**Cost.** A job that runs alone has 24 of 32 connections. Four stalled jobs can still take them all, and listings take no permit.
