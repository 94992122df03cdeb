# A first use saved its result in a mount point

**Found by** an independent tester (`k31_unmounted_volume_is_new_store`).

**Symptom.** With the volume unmounted, `run --store` of a user who had never used that store succeeded. The job was gone once the volume returned.

**Cause.** Only copied credentials were refused an empty directory.

**Fix.** All credentials are, with [three exceptions](../outputs.md#an-empty-directory).

**Test.** `test_no_credentials_start_a_store_in_empty_mount_point`.

**Cost.** After `mkdir store`, the first `run --store store` needs `cluster credentials --store store` before it.
