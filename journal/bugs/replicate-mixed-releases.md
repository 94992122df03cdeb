# `replicate` failed with a JSON exception during an upgrade

**Found by** an independent tester (`replicate_beside_earlier_release`), before release 0.7.0, which had introduced it.

**Symptom.** With a worker of 0.6.0 in the pool, `replicate` exited with 1: `[json.exception.out_of_range.403] key 'mismatch' not found`.

**Cause.** The survey's format changed, and its route kept its name.

**Fix.** The route has a new name, so the leader recognizes the earlier release. It waits, and names the worker. Passing that worker over was rejected:
its files would be copied again, and nothing deletes surplus copies.

**Test.** `test_replication_waits_for_the_upgrade_of_all_holders`.

**Cost.** `replicate` needs all workers to be upgraded.
