# Noticing a changed input file

A job must fail if a file is rewritten with the same size and mtime, and a repeated job must not read its input again to
find that out.

| Option | Outcome |
|---|---|
| Hash every file | Used only for `local://` files that may be replicas. For other paths it would add a full read to every cold job. Not timed. |
| Size, inode, mtime and ctime, compared after each read | Chosen. A program cannot set ctime. The cost is one `fstat` for each column of each file. |
| The same with the device number | Rejected: it differs between the clients of one shared file system. |
| The same without the inode | Used only on FUSE and SMB mounts, whose clients may number inodes themselves. Elsewhere the inode reveals a swap of two directories whose files have equal sizes and times. |

Details that decide correctness:

- The check follows the read, and replaces the read's own error. A file that is being rewritten also appears corrupt or
  short, and a short read alone would be reported as unavailable and retried.
- ctime advances in clock ticks, so a rewrite in the same tick as the first write keeps it. Inspection waits until the
  file is 20 ms old, or 2 s if its ctime is a whole number of seconds.
- Descriptors stay open for a job, up to a quarter of the process's limit. 10,000 files under a limit of 512 descriptors
  gave the policy of the same rows in one file.

## Digests of `local://` files

A worker records each digest on disk, under the file's path, size, inode, mtime and ctime. It first syncs the file: after a
power loss, unsynced content could differ under the same metadata. It uses the records only from a directory that no other
user can write to, because the default is in `/var/tmp`.

Up to reader version 2, new files cost one pass: 7.5 s for 10 GB on each of 25 machines, a fifth of the whole job. Version 3 pins a
file by its status and a checksum of 64 KiB each from its middle and its end, after syncing it. The sample is part of the version
because cloned machines that write at the same clock tick can give different files one status. Only files whose size and sample
equal another's are hashed, in a second round of requests: those are the possible replicas and duplicates.

| Option | Outcome |
|---|---|
| Pin a file without replicas by its metadata | Chosen, after it was first rejected. The cost remains: a copy that appears after the inventory cannot be compared with a dead holder's file, so it is never used, and a restore needs a new inventory and job |
| Hash in the background, and publish the digest for later copies | Not built. A nightly job starts right after its inventory, so the pass would either compete with it or end too late to protect it |
| Select the files to hash by their footers | Files without statistics, or of fixed width, all share one footer, and CSV has none |
| Take equal footers or samples for equal contents | Wrong: `fault/test_local_replicas.py` has such files with other values |
| Hash during the job's own reads | Jobs cite the inventory's digest before they read, and read only some columns, out of order |

Four workers on two cores each of one busy machine, with TLS, held 5.4 GB (1.35M x 1,000) outside the page cache. Each row has four
alternating runs, and adds to the one above. The start lasts from submission to the end of validation, with a stored manifest of 18 MB.

| Change | Inventory seconds | Its CPU seconds | Start seconds | New pages in the start, MB |
|---|---|---|---|---|
| Release 0.3.0 | 3.4 to 3.8 | 5.7 to 6.5 | 0.35 to 0.42 | 270 to 308 |
| No hashing | 0.05 to 0.09 | 0.08 to 0.12 | 0.34 to 0.38 | 271 to 276 |
| The manifest's columns are decoded in parallel | | | 0.30 to 0.37 | 272 to 307 |
| A relayed object's buffer is reserved | | | 0.30 to 0.33 | 210 to 212 |

The sync has a cost: 10,000 small cached files take 0.68 to 0.76 s instead of 0.52 to 0.57 (three alternating runs), and 1.6 s right
after they were written.

I expected footers, which both the inventory and the job parse, to matter. They are within the inventory's 0.03 CPU seconds a
worker, so they are still parsed twice. Parsed footers are now cached by file identity, so later inventories share them. With 25
workers on the one machine, the start took about 1 s before and after, of which the manifest's relay, hashing and pages were the
largest part. Format 2's widened edges are no float32 values, so they take 6 bytes each. A code for them was not built: it would
change the stored format, and every worker would convert half of 3M edges to decimal and back.

## Duplicates among shared files

Files with equal size, footer and partition values are sampled, and those with equal samples are hashed until the first
duplicate. The directory is no part of the key, because a copy in `backup/` doubles rows as well. Partition values are,
because one file under `region=a/` and `region=b/` gives different rows. The Python client's slices of a DataFrame could be
equal, so each now has its first row's index in its footer.

## Which files are the rows

Listing and reading rules had to change, and old bundles must replay. Making `verify` pass the bundle's file list would have
covered listing, but not partition values, and not `--input`. So an inventory records a reader version, which also keeps
cache keys right. The old rules cost a few branches.

A partition value has no type. A rule for single values would turn the versions `1.1` and `1.10` into one category, so the type
is inferred from all values of the column. `_temporary` is refused even beside `_SUCCESS`, which an interrupted append leaves
from the previous write.
