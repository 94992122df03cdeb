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

**File lists.** Half of a list's peak was one JSON value of all files. Entries are now encoded and decoded one at a time, with the same bytes, and the estimate is
1.5 instead of 3 KiB a file. The rest is `InputFile` and the readers' state for every file. A million files in 1 GiB need a columnar inventory, and state only
for a worker's own files. That is not built. No function had over a tenth of the time, which goes to system calls, allocation and text.
