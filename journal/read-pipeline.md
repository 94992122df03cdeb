# One read pipeline

**Problem.** Each column chunk was one blocking GET on a compute thread. Realistic 1M x 1,000 rows (3.0 GiB, 24 row groups)
on MinIO behind 30 ms of latency took 424 s on two cores, against 6.7 s from memory. A chunk has 130 KB, so the limits are
the number of requests, the bytes in flight, and then the CPU time to receive them.

## Design

| Choice | Alternative, and why not |
|---|---|
| Steps list their reads, and the executor plans beyond its credit window | Predicting the next columns (last in e3fb1a7) cannot know skipped tiles, cached columns or samples. The credit window alone holds too few columns to merge. |
| Extents that are near both in the file and in time share a request | Fetching whole row groups and spilling them needs no order, but writes and reads every byte again. Not built. |
| The inventory records the stored column order, and tiles follow it | Real columns are not sorted by name. In name order, neighbors in the file merge only if most of the input fits in memory. |
| Tiles are not interleaved for S3 input, nor in a [first pass over files](#column-order-for-local-files) | Interleaving spreads the reduction's traffic, but strides through 128 columns. |
| A shard's extent is a prefix of its chunk, and overlapping extents share a request | Page offsets need an [index](#offset-indices), which many files lack. Workers that share such a row group each fetch its beginning. |
| Reservations only grow until the plan ends | With one for each request, cached bins would fill each gap and be evicted again |
| Files in the page cache bypass the pipeline | A synchronous read lands in the CPU's cache, and a background read does not |
| The consumer repeats a failed request whole | Falling back to single chunks would turn a short outage into hundreds of sequential GETs |

Tasks go column by column over all of a worker's rows, so every row group needs its next request at the same time. Two such
sets of requests are held. The request size is therefore at most a twelfth of the cache, divided by the number of row groups.

## Results

The job above with a stored manifest, from `bench/s3_input.py`'s servers, on a loaded machine. First touches of memory moved
single runs by up to 2x. All policies equal that of 0.2.0.

| `--memory-limit` | Seconds from memory | Seconds from S3 | MiB a GET | Bytes fetched |
|---|---|---|---|---|
| 6 GiB | 3.7, 2.4, 3.2, 2.9, 2.2 | 5.1, 4.3, 4.9, 4.4, 4.4 | 3.5 | 1.002x |
| 1 GiB, before the first change below | 4.5, 7.5 | 6.6, 6.8 | 2.4 | 1.002x |

| Change | Gain |
|---|---|
| Inspecting objects on I/O threads, and fetching a task's footers together | Inventory 0.48 to 0.31 s, validation 0.28 to 0.16 s |
| A receive buffer of 128 KiB instead of 16 KiB in libcurl | 1% of CPU time, for 40 lines. I expected 5%. Not kept. |
| Guessing a footer's size from the previous one, and 32 inspections at once | 500 files of 1,000 rows: 6,007 to 4,570 requests, inventory 3.5 to 1.4 s |
| Sizing gzip reads by the compression ratio | 7.0 to 4.6 times the bytes of 40 small files |

Other inputs of 200 columns, in one or two runs each, as a multiple of the time from memory:

| Input | Time | MiB a GET |
|---|---|---|
| Shuffled columns, 32 row groups, limit 1 GiB / 256 MiB | 2.0x / 2.1x | 1.4 / 0.4 |
| 500 Parquet files of 1,000 rows | 4.5x | 0.15 |
| One CSV file | 1.6x | 4.0 |
| 40 gzip CSV files | 2.0x | 0.9 |

Three machines of two cores each read 9.6 GB of cold worker-local Parquet under a 1 GiB limit, once with each version. Tasks
waited 0.1 to 0.2 s for input. With faster decoding and other changes included, the root level fell from 12.0 to 9.4 s. Hashing
with read-ahead took the inventory from 11.1 to 5.9 s. SHA-256 now bounds it: the disks alone need 2.8 to 4.7 s.

## Offset indices

A read that begins inside a row group fetches only its pages and the dictionary if the file has a page index
([gains](cache-affinity.md#twenty-workers-and-five-more)). A row group's indices take one request. The gap that a request
may span now grows with its size, so that a throttled worker merges such reads again.

The first version compared only the first page's row count with the index, and otherwise ignored the index. A reviewer shifted
the row numbers of two adjacent pages by 1, and got another policy from 4 workers than from 1. No read can check the pages
before its own. So every read now checks all of its pages, also a read of a whole chunk, whose bins a later job may combine
with an indexed read. A contradiction is refused with any worker count. That costs 0.2% of a local job's CPU time. Only
Arrow's and parquet-java's indices are read, so that a less tested writer's files are not refused.

## Round trips and system calls

The job of `bench/s3_input.py --criterion default` had eight sequential round trips before the pass, and needed 1.6
core-seconds more than from memory. CPU times are from three profiles each, without first touches of pages.

| Change | Gain |
|---|---|
| No HEAD request for a listed Parquet object, and one footer request for the inventory, its column order and the job | Three round trips: inventory and validation 0.38 to 0.22 s |
| A receive buffer of 512 KiB in libcurl, or an eighth of a smaller request | 6.1 to 6.4 core-seconds became 5.2 to 5.8; 128 KiB gave 5.6 to 6.0. The peak grew by 70 MiB. My two earlier trials were hidden by first touches, which vary by seconds |
| Non-temporal stores into the destination | None. Not kept |
| Fetching the pass's first 96 MiB during validation | The first 250 MB were requested 0.06 s earlier, and the first 500 MB no earlier. 50 lines; not kept |

On an idle machine, three series of three runs alternated with 0.3.0. The medians from S3 were 3.60, 3.62 and 3.75 s against
4.29, 3.93 and 4.18, and 1.55, 1.44 and 1.58 times the local time against 1.61, 1.54 and 1.66. The target is 1.5.

## Remaining gap

Five round trips precede the pass, and take 0.25 s. The rest is CPU time: about 0.6 core-seconds in the SDK and libcurl, 0.4 for
waking threads, 0.35 for libcurl's copy, and the first touch of 0.3 GiB. TLS would add to that, and was not measured. Only a client that receives
into the destination could remove the copy.

## Column order for local files

Interleaved tiles kept the reads of adjacent columns apart, so a local file took one request for each column chunk. That is a context switch
and an interrupt for every 128 KB in row groups of 32,000 rows. Two workers of two threads read `loans` x 1,000 from a cold disk, on a busy machine:

| Tiles, largest request, merge distance | 131,072-row groups: requests, CPU seconds | 32,000-row groups |
|---|---|---|
| Interleaved, 1 MiB, 32 MiB | 54,374: 38.5, 35.5, 40.1 | 77,092: 44.1, 37.0 |
| Column order, 1 MiB, 32 MiB | 42,816: 35.4, 36.2, 39.6 | 22,146: 30.5, 28.8 |
| Column order, 2 MiB, 48 or 128 MiB | 22,808: 30.8, 34.7, 33.8 | 14,048: 27.8, 26.1 |

I then expected 2 MiB requests to save a tenth on 25 machines with 131,072-row groups, and deleted interleaving altogether. The guessed job took
17.6 to 20.9 s against 18.1 to 19.1, with equal CPU time and 0.2 GB more memory. Level by level at 1 GiB took 29.0 and 29.4 s against 27.4, because the
deep levels waited twice as long for credit. So only a first pass over files keeps the column order, requests stay at 1 MiB, and the merge distance is
128 MiB, which spans four columns of 6.67M rows.
