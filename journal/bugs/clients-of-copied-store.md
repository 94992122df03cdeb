# Clients of a copied store gave up at the original's workers

**Cause.** Copied leases name the original's workers. A client discovered them, switched to one, and believed its 404 ([history](member-of-another-store.md)).

**Fix.** Distrusting every 404 had been rejected, because a mistyped id would wait for the timeout. But a mistyped id was never acknowledged. So both clients
record the jobs that the cluster has acknowledged or reported, and only for their status a discovered worker's 404 counts as unavailable. A named worker's is believed.

**Tests.** `test_client_of_copied_store_ignores_workers_of_original`, and the same for the Python client.

**Cost.** If a restore loses a job while all of its client's named workers are down, the client exits with 3 at its timeout instead of with 2 at once.

**Limit.** A client whose named worker fails between the discovery and the submission can still submit to the original, whose store is indistinguishable from a restored one
(`test_client_of_copied_store_submits_nothing_to_workers_of_original`, which is expected to fail). Three fixes were rejected by reasoning:

| Rule | Why not |
|---|---|
| Submit only to named workers, or to those whose lease was seen renewed | Valid submissions would lose their failover, always or in a worker's first renewal interval |
| The discovered worker looks for the named worker's lease | A worker that stops removes its lease, just when the failover needs it |
| Each worker asks the holders of older leases whether they see its own | It is right, but a new worker's first discovery would wait for each paused or lost one |
