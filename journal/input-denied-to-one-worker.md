# One worker's missing read permission refused a job

**Found by** a reader of the source, and reproduced with workers in a user namespace.

**Symptom.** The job was refused with "Permission denied" if the pinning worker could not read one file or subdirectory, although another worker could.

**Cause.** A worker delegated the inventory only if it found no readable file at all below a path.

**Fix.** It also delegates after EACCES, to a worker that may read every file. The job is refused if there is none.

**Test.** `tests/fault/test_input_permissions.py`.

**Cost.** Before such a refusal, every worker lists the input. Its `cause` is now `access_denied`. `inventory` still refuses a `local://` file
that its holder may not read, and names that worker.
