# Two crashes of one worker refused a job on valid files

Known from the documents, and reproduced by an independent stress tester (`k16_two_reader_crashes`).

**How it showed.** A worker with a local fault aborted, restarted and aborted again. The job was refused before a healthy worker tried.

**Cause.** Crash records named only the incarnation.

**Fix.** They also hold the address, and the process's start and crash times. Rows are refused after crashes on two machines, in two
concurrent workers of a pool's only machine, or after any three. After two on one machine, other workers get the rows first.

**Tests.** `CrashHistoryTest`, `test_crashes_of_one_restarted_worker_leave_the_job_to_others`.

**Cost.** A bad file may crash three readers instead of two. A worker that crashes three times while no other is up still refuses the
job. Earlier releases read the new records.
