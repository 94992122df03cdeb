# `cluster down` exited with 0 while its workers ran

**Found by** an independent tester (`cluster_down_ignores_failed_signal`).

**Symptom.** For workers of another user, the command was silent for 70 s and then reported success.

**Cause.** It ignored the result of `kill`, and the expiry of its last wait.

**Fix.** A denied signal gives exit code 2 at once. A process that survives SIGKILL for 60 s gives exit code 3, which no test shows.

**Test.** `test_down_reports_worker_that_it_cannot_stop`.

**Cost.** None.
