# Any `_SUCCESS` in the output was taken for the job's commit

**Found by** an independent tester, who wrote the file into a running job's output and cancelled the job.

| Find | How it showed |
|---|---|
| `nested_success_marker_crashes_workers` | 500,000 nested arrays ended the worker with SIGSEGV, and each one that resumed the job |
| `forged_success_marker_grants_inventory` | The job succeeded with invented counts, and its token could read another user's inventory |
| `empty_success_marker_blocks_apply` | `cancel` got 500 for ever |

**Cause.** The abort stored the file as the commit if `_JOB` matched, and only then parsed it.

**Fix.** The file needs [a signature](../output-signature.md) and the form of a summary. A stored commit without that form counts as corrupt. `_JOB`, `_SUCCESS` and existing parts are read only up to a size.

A reading of the other calls of the JSON parser on users' text found no copy, comparison or dump of a value of unbounded depth. Parsing and destruction are not recursive.

**Test.** `tests/fault/test_foreign_success.py`.
