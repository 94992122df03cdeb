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

**Limit.** A mount that no reachable worker has is the same as an empty directory. Waiting for unreachable workers would stop valid jobs during
every partition. `input.expected_row_count` covers that case.
