# A stalled cache disk made every worker read its input, and a failing one lost its blocks

**Found by** an independent tester (`stalled_cache_disk_rereads_all_input`), and a review.

**Symptom.** After one cache disk stalled for 12 s, all six workers read 85% of the input. No log named the disk. A read that failed once erased its block.

**Cause.** A holder fetched only the blocks that its index lacked, and a late block stayed there. The reader returned null for every kind of failure.

**Fix.** A holder fetches whatever it could not load. A read is complete, absent, failed or late. Only a corrupt or absent block is erased at once, a failing one after
a minute, and a late one never. Both are logged.

**Tests.** `test_stalled_cache_disk_costs_only_its_own_blocks`, `test_failing_reads_erase_no_block`.
