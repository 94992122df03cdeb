# A registration stranded a Python client that had failed over

**Found by** an independent tester (`registration_strands_client`), before release 0.7.0. Each submission failed with "its store is another copy".

**Cause.** A directory store's [copy](../outputs.md#which-copy-of-a-store) is identified by the change time of `clusters/`, which also changes when other credentials
are registered. The client read the value only from named workers, so it kept the old one once those were lost.

**Fix.** A discovered worker that has reported the client's value uses the same store, so the client trusts it like a named one.

**Limit.** If the registration falls between the client's last use of a named worker and its first use of another, the client must be created again.
The change time of the cluster's own file is stable, but a copy of hard links shares it.

**Test.** `test_client_submits_after_the_store_registers_other_credentials`. Its second case is an expected failure.
