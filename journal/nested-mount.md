# A volume below the input path was left out

Found by an independent tester of the core.

**How it showed.** One of three workers lacked a volume that is mounted below the job's path. Jobs that it accepted succeeded with half of the
rows. If the input linked to the volume instead, they were refused. So was a job whose linked directory gave ESTALE once.

**Cause.** The acceptor's listing was the job's input, and an absent mount looks like an empty directory. Other workers were asked only
if a whole path had no files. A link whose status failed was taken for a file.

**Fix.** A listing records its empty directories and broken links, and asks all other workers about them. If one has entries there, a worker
that has all of them builds the inventory. If there is none, the job is refused with the path. An error of a link's status is reported as such.

**Test.** `tests/fault/test_nested_mounts.py`.

**Cost.** Input with an empty directory takes one request to each worker, and waits for the request timeout of any that is paused.

**Limit.** A mount that no reachable worker has is the same as an empty directory. A mount point that is absent too leaves no sign in
the listing. Only a listing on every worker would show it, which was not tried. `input.expected_row_count` covers both cases.

## A regression and gaps

An independent tester of the fix found these.

| Case | Fix |
|---|---|
| A marker file on a worker without mounts made it list the input, so a job that 0.4.1 got right lost rows | Only files that a listing would read count, and that worker must also have a sample of 1,024 of the acceptor's files |
| So did a stale file below its mount point | A peer's files do not count if the acceptor has a deeper mount there |
| A marker or an empty directory in the acceptor's mount point hid it | Every listed directory is searched for its first data file |
| The workers with the volume were paused, restarting or had I/O errors | The acceptor waits up to 10 failure timeouts for most of the pool |
| A peer's hung mount delayed the inventory by 63 s | A request ends after two failure timeouts, and the inventory takes 6 s |

Each listed directory is now opened twice, which was not timed.

A second independent tester found five more, which the same test file covers:

| Case | Fix |
|---|---|
| A file that the job's pattern excludes hid a mount point, or on a peer got the job refused. An I/O error on an excluded link blocked the job | The search for a data file follows the pattern |
| An unrelated mount above the input made the acceptor ignore the file server's files | A peer is ignored only if it also lacks one of the acceptor's files |
| The only worker with the volume had an I/O error, and the others were a majority | The acceptor also waits for such a peer, for up to 10 failure timeouts |
