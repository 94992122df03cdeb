# After a rollback, a newer inventory looked corrupt

**Found by** an independent tester (`rollback_breaks_results_of_0_5`).

**Symptom.** `evaluate` and `export --bundle` exited with 1 and "invalid inventory".

**Cause.** The retained copy always had object version 1.

**Fix.** Copies keep the version, so the old program says "upgrade exactsplit". The commands still fail: see [rollback-and-restore-limits.md](../rollback-and-restore-limits.md).

**Test.** `CopiesKeepTheFormatVersion`, and `test_earlier_release_names_the_remedy_after_a_rollback`.

**Cost.** One round trip on S3 for a save that copies its objects from the store.
