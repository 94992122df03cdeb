# CSV input exceeded a low memory limit

**Found by** a tester of the memory limit. Release 0.4.1 does the same.

**Symptom.** Peak MiB on two S3 objects with 600,000 x 20 values, one run each:

| Work | `--memory-limit` | Before | After |
|---|---|---|---|
| Job, plain CSV | 64 | 99 | 51 |
| Job, gzip | 64 | 118 | 53 |
| Job, gzip | 256 | 285 | 197 |
| `POST /v1/inventories`, gzip | 128 | 287 | 94 |
| The same for 8 smaller `local://` files | 96 | 244 | 53 |

**Causes.** Up to 32 temporary threads for S3, and 256 for a request's files, each held a block of over 4 MiB that no budget counted.
Without them, a job still took 72 MiB of 64: on Linux 7.3 with ext4, 56 MiB were mapped from the program and its libraries.

**Fix.** All such threads of a process share an eighth of the limit above 64 MiB. An inspection always has its calling thread, and starts
others only while that memory has room. It never waits, so a blocked read stalls no other inspection. Below 96 MiB, a worker within 16 MiB
of its limit unmaps its code pages, of which about half are mapped again.

**Tests.** `test_csv_job_stays_within_smallest_memory_limit` and `test_inventory_of_gzip_objects_stays_within_memory_limit` in
`test_s3_objects.py`, and `test_inventory_of_gzip_files_stays_within_memory_limit` in `test_input_memory.py`.

**Cost.** Below 144 MiB, large files are inspected by one thread. With 64 MiB, the gzip job took 10 s instead of 7, and with 1 GiB 2.9 s instead of 2.7.
That was on loopback; a distant server costs more. A Parquet file whose name lacks `.parquet` counts as CSV.

**Open.** The calling thread of an HTTP request is not counted, so 16 concurrent inventories of 12 MiB objects take 120 MiB of 64 (1,612 before).
Reserving its block like a file list was not built, because CSV inventories would then get status 503 beside a large job.
`test_concurrent_csv_inventories_stay_within_smallest_memory_limit` is expected to fail.
