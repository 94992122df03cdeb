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

Not done: content digests are remembered in memory only, so a restarted worker hashes its `local://` files again.
