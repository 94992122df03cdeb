# Where a command may write

**Problem.** Independent testers showed that three commands replaced a user's files, that `apply` wrote into an S3 table, that a result or an output was
acknowledged in an empty mount point or in another store, and that a link led writes out of a token's prefixes. Earlier rounds had patched each of these
for the inputs that a command happened to know ([output paths](bugs/output-paths.md)). All four need a rule that holds without that knowledge.

## Which files an output may replace

| Option | Result |
|---|---|
| Give each command more of its inputs | Cannot work: the store does not know the job file's path, and a manifest or a policy names no data |
| Replace only what looks like an earlier output | The safest, but it refuses any placeholder file, against the documented "is replaced" |
| Refuse by the type of the existing file (chosen) | Needs no knowledge of jobs, and no request |

The types are those that the product itself reads: an object of a store, credentials, a job file, and data. Data is a name that readers take for Parquet,
CSV or TSV, Parquet's magic number, or a first line that shares a delimiter with the remaining text. The first version refused by the name alone, and an
existing test failed because it writes a policy twice to a name ending in `.parquet`. So JSON is never data. A single-column text file without a data
extension, and a job file that is not valid JSON, are protected only as inputs of the command's own job.

A table is found by probing each ancestor of the output, so the rule covers tables that the job does not read. The client program does not load the AWS SDK, so on S3
the accepting worker probes, with up to two listings for each ancestor, in parallel. The workers may lack the right to list an ancestor. A failed probe
therefore stops the submission only if an input names that prefix.

## An empty directory

A first use of an empty directory, and a first use of a store whose volume is absent, leave the same files. Release 0.6.0 accepted both, to keep the first
use to one command. A lost result is worse than a refusal that names its remedy, so both are now refused. Three cases stay one command:

- The directory is itself a mount point, so a volume is there.
- It is private to the user, as from `mktemp -d`. Another user's or machine's store is not mounted on such a directory in any ordinary setup.
- The store is the default one of a `cluster up` directory. The first version refused that too, until a tester's script for another bug showed how ordinary
  `mkdir cluster` is. Such a store belongs to one user, whose history records it.

In those cases, and for an empty S3 bucket, credentials that never used the store still cannot tell a new store from an absent one. The same holds for an `apply`
output whose volume neither the client nor any asked worker has mounted: "a new or empty directory" is exactly what it must accept. `/etc/fstab` could tell some of these apart.
It was not tried: it knows no automounter, container volume or mount unit, and an image may carry entries of another machine.

## Which copy of a store

A copy has the credentials, the cluster id and the leases of its original, so nothing in its content identifies it.

| Option | Result |
|---|---|
| The discovered worker looks for the named worker's lease | That lease is removed as soon as the worker is known to be dead, which is when the client fails over |
| A permanent object for each worker start | Exact, but grows without bound and needs `gc` |
| Offer only leases that were renewed since the named worker started | Exact for snapshots, but a restarted worker offers no alternative for up to 64 s, and leases that are copied later pass |
| The store's path, or an inode | Differs between the machines of one store, or repeats between disks |
| The change time of `clusters/`, and on S3 the marker's modification time (chosen) | No copying tool can set it, and a directory has no hard link |

The value is read for each use, not at start-up. Otherwise the workers that started before and after a restore would disagree for ever. A client takes it only from a worker that
its user named, because a later discovery may already reach the original's worker. A block or file system snapshot keeps the value, which remains open.

## Links

`openat2` with `RESOLVE_BENEATH` needs Linux 5.6, and refuses the absolute links within a prefix that are allowed today. Instead, a worker opens the directory with
`O_PATH`, checks the descriptor's location as it does for inputs, and reaches the entries through `/proc/self/fd/N/`. The existing file functions then need no second version.
It creates each missing directory with `mkdirat` below a parent whose location it has checked.
