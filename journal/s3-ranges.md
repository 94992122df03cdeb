# Large ranges from many S3 objects

**Problem.** A tile reads a few columns of all of a member's rows. The read pipeline merges only what its memory holds, so a request has
about a twelfth of the cache, divided by the member's row groups. By estimate, 600 workers on 200,000 files would send 17 million requests of 1.5 MB. The
total rate of 5,000 a second from [the previous entry](s3-reads.md) made that an hour, even on a server that never throttles.

**Decision.**

- Before its tiles count, a member builds their blocks stripe by stripe, with the columns in storage order (`BlockLoader`). The same memory then serves the row
  groups of one stripe. It does so only if requests would otherwise have under a quarter of the intended size, since the blocks may go to disk. It stops when there is no room.
- On S3, a holder gets one run of adjacent column groups instead of every nth.
- The default total rate applies for 10 s after a rejection. Freezing, `prepare` and a full disk still send small requests, so a permanent default could not be safe.

Loading inside the first tile's shards was rejected unbuilt: one shard of all columns takes many seconds, in which a task cannot be cancelled,
give way to another job or show progress. Tiles of all columns would need all columns' tables in memory.

**Measurements.** `bench/s3_ranges.py` on 2.4M x 120 realistic rows (0.96 GB), MinIO over HTTPS, two workers of 512 MiB, three alternating runs with equal
digests. The machine's load average was 60 or more, so seconds are rough. The grid's width of 2 was forced.

| Files | Run | Requests | kB a request | MB | Seconds |
|---|---|---|---|---|---|
| 120 of 20,000 rows | Release 0.5.0 | 2,253 to 2,312 | 420 | 959 | 4.6 to 5.2 |
| | By rows | 736 | 1,305 | 960 | 3.6 |
| | Grid | 1,245 to 1,274 | 780 | 988 | 3.8 to 4.1 |
| 4, which need no loader | Release 0.5.0 | 292 | 3,277 | 957 | 2.6 to 2.9 |
| | By rows | 331 | 2,895 | 958 | 2.4 to 3.2 |
| | Grid | 424 to 449 | 2,197 to 2,324 | 986 | 2.5 to 2.9 |

Each worker's share among 600 is 8.3 requests a second. With that rate and 1 GiB, one run on the 120 files took 102 s and 1,445 requests without the loader, and
50 s and 559 with it. The forced grid took 98 s and 1072. Adjacent column groups were not measured alone.

I had not expected stealing to matter. But a thief reads columns that its victim loads anyway, and runs by rows had up to 1,211 requests until a loading member refused thieves.
In the grid, members also ask their partners without a backlog in a heartbeat, which bypassed that refusal: up to 2,049 requests, and 120 s at the low rate.
On S3 the victim now also refuses the request itself. So only a new plan helps a slow member in that pass.

A stripe of 2,000 columns has 1.7 GB, so a worker of 6 GiB should need about 4 requests for each file of 130 MB, and 3 for its footer, label and treatment. That estimate
gives 5 minutes for 200,000 files at 5,000 a second. Ranges of whole files would need smaller stripes, or blocks that are written in parts.

## Plain HTTP is read twice again

The previous entry accepted one response if the pages' checksums and the footer's totals held. Two corrupt page headers can cancel in a total: they may swap
encodings, or move a value from one page's count to another's. Nothing covers one header's fields in a chunk of several pages, and reading each header twice costs a request for each page.
The shortcut is removed. HTTPS needs no second response.
