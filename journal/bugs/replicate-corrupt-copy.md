# `replicate` counted a corrupt copy

**Found by** an independent tester (`replicate_counts_corrupt_copy`).

**Symptom.** After bit flips or read errors on one of two copies, `replicate --copies 2` created nothing and exited with 0.

**Cause.** The survey took each digest from a memo that is keyed by the status of the file, and read no byte.

**Fix.** Each replication reads each copy once, and compares it with the pinned or recorded digest. Forgetting the memo when a job finds corruption was rejected: it misses every block that no job reads, and those are lost with the other copy.

**Test.** `test_copy_that_fails_without_a_change_of_status_is_not_counted`.

**Cost.** A repeated `replicate` reads all copies instead of none. Not timed.
