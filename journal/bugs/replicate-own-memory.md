# The leader of `replicate` excluded itself

**Found by** an independent tester (`replicate_waits_for_own_memory`).

**Symptom.** With 1,500 files and 64 MiB, the command retried until its timeout. With more workers it created surplus copies, or advised adding workers.

**Cause.** The leader kept the peak reservation of building the inventory, so its own survey found no memory. A failed survey counted as a worker without files.

**Fix.** The leader keeps only the size of the list, and first checks that the buffers of one copy fit beside it. Otherwise the refusal names a sufficient limit. While any worker has failed to answer, too few holders are a reason to retry and no refusal.
A worker whose memory jobs use is still passed over, which may create surplus copies.

**Test.** `test_leader_with_little_memory_succeeds_or_names_a_sufficient_limit`.

**Cost.** None.
