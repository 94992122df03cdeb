# A stalled log reader stopped the worker

Found by an independent tester of the operator's tools (`blocked_log_prevents_exit`).

**Symptom.** With a full pipe as standard error, a worker finished no job, answered 200 on `/healthz`, and ignored SIGTERM.

**Cause.** Every thread wrote its own log records, including the thread that enforces the exit deadline.

**Fix.** Unless standard error is a regular file, one thread writes the records from a queue (`LogQueue`). The exit deadline logs on another
thread, for which it waits 0.5 s. A signal also ends a worker that is blocked while it prints its address.

**Tests.** `test_worker_runs_jobs_and_exits_with_blocked_log`, `test_worker_exits_while_printing_its_address_blocks`.

**Cost.** One thread. Records beyond 1 MiB are dropped and counted, and a crash loses the queued ones.

**A log file on a hung mount** blocked the threads that log too (K67). A file on a network file system now has the queue as well
(`test_worker_exits_with_log_file_on_hung_mount`). One on FUSE or a local disk is still written directly.
