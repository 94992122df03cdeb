# Requests between members

**Problem.** In the grid a holder counts some columns over the rows of up to 24 members. It has no other column of those rows, and on
worker-local files it cannot read them. [Teams](teams.md) let every member repeat its teammates' validation and routing, which limited them to
about four members and to shared files.

## Design

A task pulls what it needs from the member that has it. The reply is a pure function of the job's decisions, and the caller can compute it from
the input instead. So results still rest on coverage alone, and the protocol and its simulator do not know of these requests.

| Choice | Alternative | Reason |
|---|---|---|
| Pull | The shard's member pushes to its row group at the start of a step | A thief, a new holder and one that has evicted its state need the same data later. Holders without a candidate of the guess need none. Pushed row sums [arrived as a burst](teams.md#300-two-core-machines) |
| Handlers registered by name | A method of `Step` | Wrapped steps and lambdas need no forwarding. A further per-row array is one `SharedRowArray`, as amounts were |
| Threads for two levels of handlers | Waiting compute threads serve requests | A waiting task holds single-flight entries and thread-local counters, which a nested handler would need too |
| A fourth channel | The bulk channel | The link check times announced sums on that connection. Row sums there once evicted healthy members |
| A request waits at a member that is behind | Retries | Members learn a decision milliseconds apart, and the guess has five short steps |
| After a failure, wait 2 failure timeouts for a new epoch | Read the input at once | A file that crashes its member would crash the whole row group. On local files the fallback fails, and the holder would be blamed for a dead peer |
| The 10 failure timeouts count from the peer's last reply | From the request | A holder queues requests for all shards at once. The limit is half of that for a member that completes no task |
| A holder that can read the rows builds its blocks | Ask a peer first | At 2 to 3 core-ns a byte on each side, 1.3 bytes cost about as much as decoding the cell (an estimate). The read plan would also fetch the input meanwhile |

A pending request follows its step into the next epoch, and goes to the new plan's member. Otherwise a prefetch of the old epoch would cancel a
live task, whose error nobody reports, and the step would hang.

## What failed

- The read plan opened files of other members that the holder was about to get as blocks. Every job on local files lost an epoch and continued by rows,
  with the right result. Only a test that asserts one epoch showed it.
- With a filter, a second holder exported a block by reading the classes, which it cannot. Its error ended the epoch. Now any `kUnavailable` about another
  member's shard only declines the request, which also covers a block that turns out corrupt.
- A connection kept its last batch of frames while it was idle. That only wasted memory until replies were charged to a window.
- Two threads that shared a shard's segments read the block count while a third replaced the vector. The job tests occasionally threw `bad_alloc`.

## Price

A member that has not begun a step delays its row group's tasks, and not only its merging. Nobody can steal the routing of its rows.
