# A late reply is not an absent one

**Problem.** A request between members ended after 10 failure timeouts, and its caller then computed the data from the input. For `local://` files of another
worker it could not: it reported `No such file or directory`, and any failed task ended the transfer of blocks in all row groups. On 24 machines, one disk at
1 MiB/s for 40 s made `prepare` take 265 s instead of 93 s, and left two layouts.

| Option | Why not |
|---|---|
| A longer timeout | It only moves the limit |
| No timeout | A lost request would never end, although heartbeats pass. `test_job_ends_although_no_request_arrives` requires an end |
| End the epoch, but keep the transfers | Each epoch restarts the stall timeout, so a stalled holder with a replica would never be evicted |
| Wait, and leave the stall rule alone | After 20 timeouts the waiting members would be evicted, and not a holder that has only a blocked handler |

These were rejected by reading the code, without a trial.

**Choice.** A request for rows that the caller cannot read is *required*. The caller repeats it after 2 failure timeouts without a reply of that peer. The peer answers
`kPending` if it has the request, and otherwise serves it, which also repairs a frame that was lost with a connection. Five repetitions without any response fail
the task. They are counted, not timed, so the caller's own pause is no failure. Only that failure ends transfers, and only if membership does not suspect the peer.

A blocked handler counts as an unfinished task of its member, and a wait for a late peer as none. Membership thus evicts the right member, or keeps it if it has
the only copy. Waiting threads are replaced like those on a hung mount, or one disk would block the other jobs of a whole row group.

**Cost.** A new frame kind. A job waits for a slow only holder instead of continuing by rows, where it would have waited for the same disk.

**Limits.** The simulator has no exchange. `JobExchangeTest` loses and duplicates frames by seed, on real threads. The fallback by rows still covers all row groups.
