# A refused connection ended a live worker's part in a job for good

Found by an independent tester of client histories (`refused_connection_hang`). A reviewer suspected the case of shared input.

**How it showed.** After 3 s of refused connections, a `local://` job still waited 100 s later. In the simulation, a job on shared
input never readmitted the other side.

**Cause.** Participants never removed a worker from `terminated_workers`, and the directory hid its lease for 30 s.

**Fix.** The directory removes the lease once, and lists it again when its holder renews it. A listing that has the worker revokes a
termination that is older than the failure timeout.

**Tests.** `RefusedConnectionTest`, `LivenessTest.EndsWithinBoundOnceRandomFaultsStop`,
`test_job_on_local_files_resumes_after_refused_connections`, `ListsTerminatedPeerAgainOnceItRenewsItsLease`.

**Cost.** While connections are refused, a waiting job polls the workers again after each failure timeout.
