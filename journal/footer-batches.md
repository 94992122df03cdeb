# Footers and file lists of very many files

**Problem.** The inventory read each footer on one worker, and the job on another. In the grid, each of 24 members of a row group needs it
again. A footer of 2,004 columns has 200 to 400 KB, and took 48 KB once parsed, or 384 MB for a member's 8,000 files.

| Option | Why, or why not |
|---|---|
| Parsed footers in the inventory | 2 GB that every worker loads, and new inventory ids |
| The inspecting worker serves them | Needs an agreed owner for each file under churn, hundreds of connections for each worker, and ends with the process |
| The shard's member serves them in the job | Leaves the inventory's read |
| **Batches in the store, keyed by URIs and versions** | No protocol. Later jobs and replaced workers gain too, and a missing batch costs only time |

A chunk is four varints, about 8 bytes, in memory and in the store. A batch has 32 to 128 files and ends where a URI's hash says so, so pruning or another day's
files keep most batches. Inspection hands out whole batches. A table's inventory reads no footer, so there the job's first step stores them, and two members
both read the batch at their boundary. Smaller batches would reduce that, but 600 workers would send the store more requests than the present 75,000.

`bench/many_files.py`, one run each on a busy machine:

| Input | Release 0.5.0 | Now |
|---|---|---|
| 4,000 files of 2,004 columns, 4 workers: footer reads, CPU seconds | 2.00 times, 6.4 | 1.03 times, 1.8 |
| 200,000 files of 4 columns, 2 workers: seconds, peak | 21.2, 0.57 GiB | 19.3, 0.39 GiB |

Narrow files have no stored batches: their footers cost less than the `open` that the job needs anyway.

**Large footers.** A footer over 1 MiB now reserves its memory, as a CSV block does. 32 concurrent ones of 5 MB exceeded a limit of 128 MiB.

## A million files

They took 76 to 99 s and 1.8 GiB, and were refused below `--memory-limit 3356MiB`. No function had a tenth of the time: each file was opened about 15 times, and
had 1.5 KiB of state. The changes were not timed one by one, so the table has their share of the earlier profile, of 35 CPU seconds for 200,000 files.

| Change | Share |
|---|---|
| A step does not check the version of a file that a read has had to reopen since the last check | 19% |
| Footers of at least 4,096 narrow files are cached in batches, without the store | 7% |
| One lock for each shard of the inspection's memo. Files are inspected in place, without a map of their statuses | 8% |
| `fstatfs` once in 50 ms for each thread, and `stat` instead of `open` on ext4, XFS and tmpfs | 7%, and half of the client |
| Entries are coded without JSON values, while their optional members repeat those of the previous one | 4%, all serial |
| One SHA-256 for a range of rows instead of two for each file | 2%, all serial |
| The CSV layout is on the heap, and the state of a file's readers is allocated when it is used | Memory |

A columnar inventory was not needed for 1 GiB: an entry takes 350 bytes, and its encoding 180. A job holds 4/5 of the list's peak. Only unpartitioned Parquet files
at plain paths have this estimate, because pruning copies entries, and S3 objects and CSV files keep their readers.

On 2 workers and 8 cores, at a load average of 33 to 55 on the others, three runs each with equal digests:

| Input | Before | After |
|---|---|---|
| 1,000,000 files at 1 GiB | Refused | 20.7 s (20.6 to 22.2), 0.70 GiB. An earlier series gave 22.4 s (19.9 to 22.6) |
| A Delta table of 200,000 files | 10.3 s (9.0 to 10.8), 0.44 GiB | 4.4 s (3.8 to 4.7), 0.30 GiB |
| An Iceberg table of 200,000 files | 10.1 s (10.1 to 10.6), 0.42 GiB | 4.1 s (3.9 to 4.3), 0.24 GiB |

About half of the rest is serial: 5 s for the client's listing, 3 s for the inventory and 1.5 s to decode it. A file is still opened for each column that a step reads.

**What failed.** One worker at 1 GiB did not finish in 200 s. Its cache was full, so it kept no batch, and loaded one again for each of its files. The loader
now holds its latest batches, up to 1/32 of the cache, and that job takes 41 s and 0.87 GiB.
