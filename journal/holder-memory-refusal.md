# One small worker's refusal of a file list refused a job that another could run

**Found by** a developer's reading of `delegate_inventory`, and then reproduced.

**Symptom.** A worker that lacked a job's paths accepted it. The job was refused for the memory of its 4,000 files, although one of the
workers that had the paths ran with the named limit.

**Cause.** The acceptor asked only one of those workers for the inventory, and took its refusal as final.

**Fix.** A peer marks a refusal for memory, and the acceptor then asks the next worker that has the paths. If all refuse, the error names one.

**Test.** `test_worker_without_path_tries_all_holders_of_large_file_list` in `tests/integration/test_pool_memory.py`.

**Cost.** One field in an internal response. Before a refusal, each worker that has the paths lists them in turn.

## The refusal took 61 s

**Symptom.** All workers with the paths were too small for the file list, one of them accepted the job, and a larger worker lacked the paths.

**Cause.** The larger worker adopted the job, and waited for the stall timeout in case the acceptor was restarting.

**Fix.** It refuses at once if the acceptor itself has answered with a refusal for memory, all leased workers have answered, and it started before the submission.

**Test.** `test_job_is_refused_without_waiting_if_all_holders_of_file_list_are_too_small`.

**Cost.** That refusal does not wait for a larger holder that has no lease.

**Limit.** If the holders can list the files but not hold the job's state, the job still waits, and its status names both causes. The larger worker's mount may return.
