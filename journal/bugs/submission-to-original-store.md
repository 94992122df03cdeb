# A client of a copied store saved its job in the original

**Found by** an independent tester (`k35_copied_store_submits_to_original`).

**Symptom.** The copy's worker was killed during a submission, and the client failed over to an address from a copied lease.

**Cause.** A submission did not name its store.

**Fix.** Each POST request to a discovered worker, and each forwarded submission, names [the store's copy](../outputs.md#which-copy-of-a-store). Another copy's worker answers with status 503.
A snapshot that keeps change times is still taken for its original.

**Test.** `test_client_of_copied_store_submits_nothing_to_workers_of_original` and `test_command_of_copied_store_submits_nothing_to_workers_of_original`, whose snapshot case is expected to fail.

**Cost.** One `stat` or HEAD request for each discovery, beside the listing, and one for each such POST request. After a restore, or a registration of new credentials in a directory store,
a client submits to discovered workers only once a named worker has answered again.
