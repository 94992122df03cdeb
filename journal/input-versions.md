# Noticing a changed input file

A job must fail if a file is rewritten with the same size and mtime, and a repeated job must not read its input again to
find that out.

| Option | Outcome |
|---|---|
| Hash every file | Used only for `local://`, where replicas on different disks must be recognized. For other paths it would add a full read to every cold job. Not timed. |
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

New files still cost one pass. These ways to avoid it were considered and not built:

| Option | Why not |
|---|---|
| Hash only the footer | Two files with equal statistics and other values would count as replicas |
| Pin a file without replicas by its metadata | A copy on a replacement worker, or a restored backup, could no longer be recognized |
| Hash during the job's own reads | Jobs cite the inventory's digest before they read, and read only some columns, out of order |

## Which files are the rows

Listing and reading rules had to change, and old bundles must replay. Making `verify` pass the bundle's file list would have
covered listing, but not partition values, and not `--input`. So an inventory records a reader version, which also keeps
cache keys right. The old rules cost a few branches.

A partition value has no type. A rule for single values would turn the versions `1.1` and `1.10` into one category, so the type
is inferred from all values of the column. `_temporary` is refused even beside `_SUCCESS`, which an interrupted append leaves
from the previous write.
