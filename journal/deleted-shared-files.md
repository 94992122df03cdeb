# A deleted file on a shared path left its job waiting

**Found by** an independent tester of the core: `deleted_input_file_waits`.

**Symptom.** A pinned file was replaced by one with another name. The job was `waiting` in epoch 39 after 120 failure timeouts.

**Cause.** Every ENOENT counted as a missing mount.

**Fix.** A member reports the file as deleted if a listing of its directory lacks it, and the directory has another pinned file or a newer file with the same
extension. Later polls name its rows, so each worker looks for the file before it offers them. The job is refused once all leased workers have been polled in vain.
One worker's view does not suffice, because its mount point may contain other data.

**Tests.** `tests/fault/test_absent_input.py`.

**Cost.** A new field in polls. The refusal of a one-member job takes one poll for each worker.

**Limit.** An inventory records no mounts. So a job still waits if the whole directory was emptied or removed, which a missing mount also causes.
It is refused if no reachable worker has the mount, and one has newer data at the same path below its mount point.
