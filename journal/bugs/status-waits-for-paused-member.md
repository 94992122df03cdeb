# A status request waited for paused members, and then blamed the store

**Found by** an independent tester (`status_waits_for_paused_members`).

**How it showed.** With `wait_ms=500`, a healthy worker answered after 4 s for one paused member, and after 10.5 s for three. With `allow_unconfirmed=1` it reported a `store_error`.

**Cause.** It asked up to three members in turn, each for a failure timeout.

**Fix.** The first has 1 s beyond the wait. After 0.2 s of that the others are asked concurrently. The status names a worker that does not answer.

**Test.** `test_status_neither_waits_for_paused_member_nor_blames_store`.

**Cost.** If all asked members take over 1 s, the status is `queued` although the job runs.
