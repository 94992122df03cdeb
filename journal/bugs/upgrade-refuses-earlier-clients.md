# Upgraded workers refused every client of 0.6.0

**Found by** an independent tester (`upgrade_refuses_earlier_clients`), before the release.

**How it showed.** After the first step of the documented upgrade, `run`, `prepare`, `evaluate`, `apply` and `init` of 0.6.0 exited with 2 for any plain path. New clients get the same error from old workers, so no order worked.

**Cause.** A client's listing has a checksum of its reader version, and the default went from 5 to 6. Release 0.6.0 was the first whose clients send a listing, and the tests of mixed releases submitted through HTTP without one.

| Option | Verdict |
|---|---|
| The job takes the listing's version | It would keep every wrong reading of version 5, although the operator has upgraded the workers |
| The worker lists the paths itself | It would count the worker's files instead of the client's |
| **Accept the listing, and read by version 6** | Chosen. Both versions list the same files, unless version 6 refuses them |

**Cost.** Until a client is upgraded, its listing lacks the refusals of version 6 for hidden data files and for Iceberg's files without metadata.

**Test.** `test_listing_of_a_client_with_the_previous_default_is_accepted`, and `test_earlier_client_uses_upgraded_worker` with the real release.
