# After a restore, a holder did not store its digests again

**Found by** an independent tester (`restore_skips_file_digests`).

**Symptom.** Identical bytes on another worker did not replace a lost holder's file.

**Cause.** The holder took its cached digests for stored ones.

**Fix.** Before it records files, it checks that the objects behind its cache still exist.

**Test.** `test_holder_stores_digests_again_that_a_restore_has_removed`.

**Cost.** One listing for each group of files in a repeated `inventory`.
