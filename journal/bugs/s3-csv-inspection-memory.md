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
others only while that memory has room. It never waits for them. Up to 128 MiB, a worker within 16 MiB
of its limit unmaps its code pages, of which about half are mapped again.

**Tests.** `test_csv_job_stays_within_smallest_memory_limit` and `test_inventory_of_gzip_objects_stays_within_memory_limit` in
`test_s3_objects.py`, and `test_inventory_of_gzip_files_stays_within_memory_limit` in `test_input_memory.py`.

**Cost.** Below 144 MiB, large files are inspected by one thread. With 64 MiB, the gzip job took 10 s instead of 7, and with 1 GiB 2.9 s instead of 2.7.
That was on loopback; a distant server costs more.

**Concurrent requests.** The calling thread of an HTTP request was not counted, so 16 concurrent inventories of 12 MiB objects took 120 MiB of 64.
Reserving its block like a file list would give status 503 beside a large job. Instead, the CSV files of all inventory requests wait in one queue
until they fit in that eighth plus one block, and the peak is 54 MiB. Jobs, Parquet files, small files and remembered results do not enter the queue, and a file
whose system call has been blocked for 3 s no longer counts. Tests: `test_concurrent_csv_inventories_stay_within_smallest_memory_limit` and
`test_blocked_csv_inventory_does_not_keep_the_memory_that_another_needs`.

At a low limit, a request waits for the files of earlier ones. In one run each, 24 requests for gzip files on two workers took
4.1 s instead of 1.3 at 64 MiB, 4.2 s instead of 1.1 at 128 MiB, and no longer at 512 MiB.

**S3 outages.** An independent tester of the store found that one request for 40 stalled objects filled the queue even at 1 GiB
(`s3_inventory_blocks_local_inventory`), because a wait for S3 is no blocked system call. An inventory of local files then took 27 s, and a job on them 26 s,
because the waiting inspection holds the file's `FileMemo` entry. Reservations of S3 objects now count only for other S3 objects, and the two take 1.1 s,
as in the control, and 0.1 s. Test: `test_stalled_s3_inventory_does_not_delay_local_inventory`.

One local file and one S3 object can thus be inspected together at 64 MiB. With 8 concurrent requests of each kind, the peak was 51 to 53 MiB in three runs,
and 50 and 53 MiB before. By the source, an inventory of healthy S3 objects, and a job on the same objects, still wait for the timeouts of stalled ones.

**bzip2.** An independent tester found that four S3 and four local inventories of bzip2 files at once peak at 66 to 77 MiB of 64, in 8 of 9 runs
(`mixed_inventories_exceed_memory_limit`). They took 89 to 106 MiB before these fixes. That [no longer reproduces](bzip2-inventory-memory.md).
