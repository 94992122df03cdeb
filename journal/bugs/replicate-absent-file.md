# `replicate` repaired nothing while one file had no copy

**Found by** an independent tester (`replicate_stops_at_absent_file`).

**Symptom.** After the loss of two of five machines, 3 of 20 files had no copy and 11 had one. `replicate` waited for the 3, exited with 3, and left the 11 with one copy.

**Cause.** Only a file whose copies had other content was postponed. One without any readable copy ended the round before its copies were placed.

**Fix.** Both kinds are postponed. The round still ends at once while a leased worker does not answer, so that this worker remains a target.
Too few targets give exit code 3 while a holder is absent, because it may be the missing target.

The same review found that the refusal for a file that is pinned to its one copy, without a recorded digest, advised only to restore the bytes, which cannot help.
It now also names the digest that the earlier `replicate` printed.

**Test.** `test_file_without_a_readable_copy_waits_after_the_others_are_copied` and `test_copies_without_a_recorded_digest_name_the_replicated_inventory`.

**Cost.** A holder that was only down returns to surplus copies.
