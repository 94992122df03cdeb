# A late refusal ended a valid job in a restored store

**Found by** the project's own notes. A delayed PUT on MinIO reproduces it.

**Symptom.** The job was refused for a manifest that the restored store had.

**Cause.** A refusal had no save marker, so it took effect in any store.

**Fix.** A refusal for a missing object stores a marker, looks the object up again, and then stores the outcome.

**Test.** `test_late_refusal_from_half_deleted_store_has_no_effect_in_restored_store`.

**Cost.** One more put for such a refusal.
