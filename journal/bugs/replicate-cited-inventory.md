# `replicate` spread a damaged copy

**Found by** an independent tester (`replicate_ignores_cited_inventory`).

**Symptom.** With the last copy of a file damaged, the repair exited with 0, copied that file and printed another digest, which gave another policy. A damaged copy beside an intact one blocked the repair.

**Cause.** Each round built a new inventory from the present files, and ignored `input.inventory`.

**Fix.** A replication has one inventory: the cited one, or else a new one. Only copies of its versions count. A file without one is refused after the others are copied, with the workers that have other content.
An inventory that pins only digests is returned unchanged, so it keeps its reader version. A token must own the inventory that it cites.

**Test.** `test_damaged_last_copy_is_refused_after_the_others_are_copied` and five more in `test_replication_repair.py`.

**Cost.** To replicate new files, the job must omit `input.inventory`.
