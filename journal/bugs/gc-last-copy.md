# After `gc`, one flipped bit lost a bundle

**Found by** the project's own notes, and reproduced by an independent tester (`k30_corrupt_copy_after_gc`).

**Symptom.** `export --bundle` failed on a checksum.

**Cause.** A default run removed the second copy of each manifest and inventory.

**Fix.** The kind `duplicates` is gone, and readers try every copy.

**Test.** `test_bundle_survives_one_corrupt_object_after_gc`, and for backups `NeverLeavesBundleOfSucceededJobOnlyInTrash`.

**Cost.** Manifests and inventories take twice the space that `gc` used to leave.
