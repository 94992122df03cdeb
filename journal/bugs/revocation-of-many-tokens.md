# `token revoke` took 0.1 s for each token that the name ever had

**Found by** an independent tester (`revocation_time_grows_with_expired_tokens`).

**Symptom.** Beside 400 expired tokens, the valid one worked for up to 42 s more.

**Cause.** Tokens were revoked one at a time, in the order of their digests, and each was followed by a listing, which is limited to ten a second.

**Fix.** Valid tokens go first, the writes are concurrent, and one listing follows. The tester's case then took 1 s.

**Test.** `test_revocation_of_valid_token_precedes_those_of_expired_tokens`.
