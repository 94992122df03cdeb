# A query turned off the check for edits of an old policy

**Found by** an independent tester (`policy_query_disables_edit_check`).

**Symptom.** After `GET /v1/policies` with the counts digest of a policy of release 0.4.1 and another `manifest`, an edited copy of that policy was accepted.

**Cause.** The search skipped jobs by the query's manifest, but its marker named only the counts digest.

**Fix.** The marker names both. The earlier `searched` is ignored, because it may be wrong.

**Test.** `test_query_with_another_manifest_does_not_hide_result_of_earlier_release`.

**Cost.** Each policy of another store is searched for once more.
