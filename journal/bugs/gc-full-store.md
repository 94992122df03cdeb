# `gc` could not run on a full store

**Found by** an independent tester (`gc_fails_on_full_store`).

**Symptom.** It exited with 3, and freed nothing.

**Cause.** The audit entry, a temporary worker's lease and the trash are writes.

**Fix.** It first removes a ballast and what can be recomputed: see [gc-proofs.md](../gc-proofs.md).

**Test.** `test_removes_results_from_full_volume`.

**Cost.** 256 KiB in each store on which `gc` has run.
