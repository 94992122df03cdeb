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
