# One stalled disk made all members open files that they never had

**Found by** runs on 24 and 100 machines, and explained by an independent tester (`k108_stalled_holder_in_prepare`, `k49_search_after_prepare_reads_input`).

**Symptom.** `prepare` of `local://` files began a second epoch with `No such file or directory`, and moved few blocks. It reported `unstored_bytes` 0, and the next
search read the input again.

**Cause.** A reply that took 10 failure timeouts counted as none. Any failed task then ended all transfers, which left two layouts, of which a search used one.

**Fix.** [Members wait while the peer acknowledges](../late-replies.md). [A search uses both layouts](../block-layouts.md).

**Tests.** `tests/fault/test_stalled_disks.py`, `JobExchangeTest`, `PlacementTest.EndsTransfersOnlyAfterAFailureOnAnotherMembersRows`.
