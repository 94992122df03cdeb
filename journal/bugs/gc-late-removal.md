# A delayed DELETE lost the manifest of a succeeded job

**Found by** an independent tester (`gc_delayed_delete_loses_manifest`).

**Symptom.** `export --bundle` could not find the manifest, for ever. Inventories, imports and listings had the same flaw.

**Cause.** `gc` restored the object to a key whose first DELETE had timed out and was still in flight.

**Fix.** Generations: see [late-requests.md](../late-requests.md).

**Test.** `tests/fault/test_late_requests.py`, and `GarbageCollectorTest`.

**Cost.** Three lookups for each job, and one permanent empty object for each removal.
