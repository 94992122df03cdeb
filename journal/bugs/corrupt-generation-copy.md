# A corrupt copy of the current generation was never replaced

**Found by** an independent tester (`corrupt_generation_copy_stays`), before the release.

**How it showed.** With one flipped bit in that copy, `manifest import` and a job succeeded. After the late removal of the two other keys, the job's bundle could not be exported.

**Cause.** `protect_content_object` checked only that the copy exists.

**Fix.** It verifies the copy, and replaces a corrupt one. That costs one read of the object, and only if `gc` has ever removed it.

**Test.** `ReplacesCorruptCopyOfCurrentGeneration`.
