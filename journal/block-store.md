# The block store, `prepare` and blocks in shared storage

## Problem

Spilled bins lived in an unlinked file with an index in memory, so a restart lost them, and nothing could build them ahead
of the first analyst. A full-size worker holds 17 GB in about 50,000 blocks of 330 kB. Inputs with short stripes have more and
smaller ones.

Figures are from `blocks_benchmark` (2 GB) on a loaded Ice Lake virtual machine with ext4, one run each unless a range is given.

## Files

Blocks are appended to segments of up to 256 MiB. A segment has a header page, a table of 4,096 fixed-size entries, and the
blocks at page boundaries. These alternatives were rejected without a measurement:

| Option | Why not |
|---|---|
| A file for each block | 200,000 opens at each start |
| A table at the segment's end | A killed worker loses its open segments, and each would have to be closed when a job ends |
| One index file for the store | It must agree with the data after a power loss, and needs compaction |

Each entry has its own checksum, and a block's checksum is seeded with its whole key. So nothing must be synced ([`prepare` does](slow-disks.md#a-power-loss-after-prepare)), writes need no
order, and a lost, torn or misdirected write is a miss. The index has only 64-bit hashes of the keys, about 110 bytes a block.
Opening a store of 200,000 blocks from the page cache takes 0.24 s.

## Direct I/O or the page cache

| 330 kB blocks | GB/s | CPU ns a byte |
|---|---|---|
| Direct write, one writer / up to eight | 1.3 / 1.9 | 0.57 / 0.49 |
| Buffered write, one writer / up to eight | 0.5 / 1.6 | 2.3 |
| Direct read without prefetching | 0.6 | 0.57 to 0.61 |
| Direct read, 64 blocks ahead | 1.2 to 2.4 | 0.23 to 0.39 |
| Read from the page cache | 4.6 | 0.21 |
| The same, with `fadvise` for each block / only after a miss | 2.2 / 3.3 | 0.37 / 0.24 |
| Direct read of 40 kB blocks, 64 ahead | 0.57 | 1.2 |

The write figures include filling the buffer. The checksum is 39% of a direct read's CPU time, and runs on the consuming thread,
whose cache it warms.

The first version wrote through the page cache whenever the input fitted, on the guess that this is cheapest. It costs
four times the CPU time here, probably because each new page faults in the host too. Searches therefore write directly. A
preparation still writes through the page cache if its input fits there, because several workers on one machine would
otherwise share one disk's 2 GB/s in every later search. The kernel serializes writes to one file, which limited a worker to
0.5 GB/s, so further writers with their own segments start under load.

A direct read has a fixed cost of about 45 microseconds. Merging adjacent reads could save up to 0.1 ns a byte, and much more for
small blocks. It is not built.

A search waits for the write queue for at most 1 s and a tenth of its time, and then omits writes. Never waiting would leave
random gaps after each burst, and always waiting would bind a search to a slow disk's rate.

## Eviction

The unit is a segment, at most 1/32 of the limit. LRU alone never hits in a cyclic scan. Protecting what the running job has
used is not enough either: a scan in another order evicts segments just before it needs them. So a segment is also protected if it
has a stripe that a running job has asked for. A scan covers all of its stripes in its first tile. A new night's stripes are
different, so they replace the last night's at once.

That would keep blocks with earlier edges for ever. So a preparation may replace them, and a job that lacked room marks the
segments of its stripes that it did not use. Unit tests check the exact hit counts. The rules were derived, not compared on a workload.

The spill file remains for parsed CSV, the values of a freeze, and the blocks of temporary workers. It and the store evict what
each other's finished jobs have left.

## Whose blocks

A directory belongs to a cluster id and a store, and a worker claims one subdirectory with `flock`. Temporary workers read all
subdirectories, so `prepare --workers 8` serves `run --workers 2`, and they need no second copies. They write only in a preparation.

## Preparation

Whether a stripe has one block or several, complete or with unverified rows, depends on its data. So the step does not predict
keys: it records those that `BinSource` inserts or finds. The first version counted and uploaded the row order with each column
group, and reported 1.70 bytes a cell instead of 1.33.

In a grid, the member that freezes a column is rarely its holder. Its blocks stay in memory, so that they cannot take the room of
the holder's.

Without a cluster, on 4 workers x 2 threads and 3M x 602 realistic cells in Snappy files, with a stored manifest, `prepare` took 1.55 to
2.7 s in 9 runs, and release 0.5.0's search 2.8 to 6.1 s between them. With second copies it read the input twice, and took 3.1 s in one run. The
search that follows took 2.3 to 3.4 s: this input is too small for a guess, so it makes six passes.

A temporary worker keeps no copy in its own memory of a block that it reads from the page cache. That took the first pass from 1.1 to
0.6 s, and each later one from 0.25 to 0.4 s, so it is a gain up to about four passes. One run each.

## Shared storage

An object has one stripe's blocks of one column group, about 3 MB, and its name includes a hash of their keys. A worker lists each
stripe once. A catalog of all objects would have millions of entries, and fixed names would let two feature lists or two cuts of a
stripe overwrite each other. The accepting worker looks up the location in the cluster's store, so a job costs one more listing, not
one for each member.

With MinIO over loopback on the same 8 CPUs, 2 workers x 2 threads built and uploaded those 2.4 GB in 7.3 s, and others downloaded them in
3.9 s. A search by new workers took 9.2 s, against 6.8 s from Parquet files in memory. It was not compared with Parquet on S3.
