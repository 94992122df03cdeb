# An edited policy passed under a colleague's token

**Found by** an independent tester (`edited_policy_passes_under_other_token`).

**How it showed.** With a threshold and `min_leaf_rows` edited, `apply` was refused for the policy's author, and wrote decisions for her colleague.

**Cause.** The second edit changes the counts digest, so only the comparison with the manifest's edges remained. It was skipped if the token could not read the manifest.

**Fix.** A worker always compares a submitted policy with the stored manifest. For a token that may not read it, the error names no edge, because the usual one
prints the neighboring edges. `export` checks on the client, which cannot get that manifest, so it refuses a policy that no job of the store computed.

**Test.** `test_checks_of_policy_do_not_pass_for_token_that_sees_less`.

**Cost.** To export another cluster's policy whose manifest a colleague has imported, a user imports that manifest too. The holder of a policy can test whether a guessed value is an edge of its manifest.
