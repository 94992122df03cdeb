# One small worker's refusal of a file list refused a job that another could run

**Found by** a developer's reading of `delegate_inventory`, and then reproduced.

**Symptom.** A worker that lacked a job's paths accepted it. The job was refused for the memory of its 4,000 files, although one of the
workers that had the paths ran with the named limit.

**Cause.** The acceptor asked only one of those workers for the inventory, and took its refusal as final.

**Fix.** A peer marks a refusal for memory, and the acceptor then asks the next worker that has the paths. If all refuse, the error names one.

**Test.** `test_worker_without_path_tries_all_holders_of_large_file_list` in `tests/integration/test_pool_memory.py`.

**Cost.** One field in an internal response. Before a refusal, each worker that has the paths lists them in turn.
