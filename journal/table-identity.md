# Which state of a table a job reads

Testers got wrong rows from release 0.6.0 in three ways that share a cause: a table's path does not name its rows. The highest Iceberg metadata file was a
failed commit (3,500 rows instead of 3,000) or a dropped table (4,000 instead of 500). A worker resolved its own stale copy (1,000 instead of 2,000). A job on S3 counted a
commit that followed its acknowledgment (3,500 instead of 3,000).

## The current Iceberg metadata file

No rule on the directory can be right. A catalog other than Hadoop's writes `N-UUID.metadata.json` and then swaps its pointer. If the swap fails, the directory has the
same bytes as if it had succeeded, and the right answers differ. So a directory now needs a hint, a `vN` sequence or a snapshot id. The refusal names the newest file.

The guess remains where other evidence decides or only a refusal follows: in the replay of an old bundle, whose fingerprint compares the rows, in the check of
named files, and in the comparison of two formats. Refusing there would have broken each result of `list_iceberg_files`.

## Fixing the snapshot before the acknowledgment

These were weighed from the code, and only the last was built.

| Option | Why not |
|---|---|
| Build the whole inventory before the acknowledgment, or answer 503 | It needs the memory that running jobs hold, so a busy cluster could queue no table. It also says nothing about whose copy is read |
| Resolve later, as of the submission's time | Correctness would rest on the clocks of the acceptor and of S3 |
| Record the version | A table that is created again reuses its versions |
| **Record the last commit's name and modification time** | Chosen |

That takes one listing, which the client program can do without Arrow, and it fits the existing format of a listing as a second entry. The resolver ignores later
commits, and refuses if that one has changed. Workers compare it as they do a file, with two exceptions. Its ctime is ignored, because writers link a commit and then remove its temporary name. A name
with a UUID needs no equal time, because PyIceberg fills the file in place. The acceptor still tries to pin the whole inventory of a plain path, which lets a queued job
outlive the removal of old metadata.

On S3 the acceptor must first learn whether the path is a table. Answering 503 until it knows would stop every S3 submission during an outage, although most are of plain files. So after 10 s
it accepts the job, and the job is refused if it finds a table without a recorded commit. A limit of 2 s would fit into the client's first attempt, but confirming a
denial under narrow credentials already takes 3 s.

## Checked

Bundles that the program of 0.6.0 wrote verify with this one after later commits: of an Iceberg directory, a `time`, a deleted metadata file, a list, a copy without a hint, imported
files after a rename, data files without their metadata, a Delta table, and a directory with both formats.
