# Which waits for input may end

**Problem.** A job that lacked input waited without limit, and at the lowest rank. A timeout would end every such wait, but would also refuse valid jobs after long outages, which testers had
reported as a bug three times. So a wait ends only on evidence. None of the rejected options below was built, and none has numbers.

## A deleted file

| Option | Result |
|---|---|
| Refuse after a timeout | Refuses the job of a volume that is unmounted for longer |
| Guess from the neighbors' names and from mount points, as 0.5.0 did | [Refused valid jobs](path-viewer.md) |
| **Require another pinned version in the same directory** | Chosen |

A version has the inode and the change time, so a sibling with its pinned version shows that the directory is the pinned one. If the file's entry is absent there, it was unlinked or renamed. Both set its
change time, so the pinned version cannot return. The lookups share one directory descriptor, and the directory must not be older than the file, which excludes an earlier snapshot and a stale cache.
A deleted directory, a directory without a remaining pinned file, and mounts without stable inodes give no evidence, so those jobs wait until they are cancelled.

## The rank of a job whose holder returns

| Option | Result |
|---|---|
| Restore the priority at growing intervals | Each attempt suspends other jobs, although the input is still absent |
| Restore it when a worker starts | Misses a resumed holder, and preempts others at each restart |
| Restore it whenever all rows are offered | A job with unreadable files or an unwritable output would never stay demoted |
| **Restore it when a poll finds all rows after one that did not** | Chosen |

Busy workers answer with their `local://` files only for a demoted job. Plain paths and S3 are not covered: each worker would look up every file at each poll. Those jobs rise after 200 failure timeouts.

## Holders that are too small

Refusing whenever rows are unreachable and some worker has declined would refuse a job whose large holder is down beside an unrelated small worker
(`test_job_waits_for_absent_large_holder_beside_small_worker`). So declining workers report their files, and the job is refused only if they have all unreachable rows.
A worker that is busy, silent or gone prevents that, because it may be a larger holder of replicas.
