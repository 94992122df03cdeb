# `cluster rotate` made the credentials unreadable for the workers

**Found by** an independent tester (`rotate_changes_file_owner`).

**Symptom.** After root had rotated the service's file, it was `root:root` with mode 0600.

**Cause.** A new file with mode 0600 replaced the old one.

**Fix.** The new file gets the old owner, group and mode before its content, or the command refuses.

**Test.** `test_rotation_keeps_owner_group_and_mode`.

**Cost.** None.
