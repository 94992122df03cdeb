# A token kept rights after its revocation

**Found by** an independent tester (`revoked_token_completes_request`, `revocation_skips_corrupt_token`).

| How it showed | Cause | Fix |
|---|---|---|
| A revoked admin submitted a job and revoked another user 75 s later | The server authorized the header, and then waited up to 120 s for the body | It authorizes again once it has the body. The first check stays, so that no stranger can upload |
| `token revoke alice` succeeded, and a worker still accepted her first token | Its object was corrupt. The revoking worker could not read its name, while another had cached it | The revocation also stores `DIGEST,revoked,NAME` for each unreadable token. That revokes it only where its name is `NAME` |

**Options for an unreadable token.** Failing the command leaves the token valid. Revoking every unreadable token locks out other users for good, also after a repair
or a passing read error. Reading all tokens at each listing costs a request for each token, worker and 5 s, and a repair would revive the token.

**Test.** `tests/integration/test_token_revocation.py`. It also covers expiry during the body.

**Cost.** A token's request with a body is authorized twice, usually from the worker's table. While any token is unreadable, revoking a mistyped name succeeds, with a warning.

A second tester found that a misspelled name now succeeds while any token is unreadable. No worker can tell whether that token has the name, so `revoke` says that no readable one has it
(`test_revocation_reports_a_name_that_no_readable_token_has`).
