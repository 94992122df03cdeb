# A peer of 0.6.0 refused a valid job of an upgraded worker

**Found by** an independent tester (`upgrade_peer_refuses_job`), before the release.

**How it showed.** A job whose accepting worker lacked its files ended as `refused` with "invalid job at $.input.reader_version". `inventory` and `replicate` of `local://` files exited with 2 and that text.

**Cause.** The worker asked a peer for the files, and took the peer's refusal to parse the job for a property of the job.

**Fix.** A peer's error names its release. A refusal without a cause from another release counts as unavailable, like a missing route, and says to finish the upgrade. Refusals of the input's content stay final.

**Test.** `test_job_waits_for_the_upgrade_of_the_worker_that_has_its_files` and `test_inventory_waits_for_the_upgrade_of_a_holder`.
