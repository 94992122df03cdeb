# Recovery protocol

**Problem.** A job must finish with the same bytes whichever workers fail, with no coordinator, and a failure must cost
seconds rather than a level.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How do finished tiles survive an epoch? | Results are a map in which each key keeps its best entry, with the set of tiles that it covers. That merge is idempotent, so a new epoch just collects everything that any member holds | Disjoint tile sets, as for rows: a parent and its child both hold the child's results, so each would have to be kept by tile |
| How does a member catch up? | It replays the decisions, which one round over the decision tree delivers | Reading checkpoints: they are asynchronous, and a slow store must not delay counting |
| How does a proposer learn who is alive? | It polls every member, at first directly and now [through relays](stragglers.md). The first plan, recovery, rejoining, admission and evictions all use that one poll | Gossip over the grid: no new connections, but a second mechanism for every case without a grid. |
| What is a credit? | A byte window over the global tile order, returned by the parent's merge | Credits for each edge, with room reserved for the lowest tile: the same bound with more state |
| Who merges for a vacant slot? | A different member of its grid row for each owner | The next neighbor: as many new connections, but it merges twice as much, and four times beside three vacancies |
| How does the manifest travel? | Each member streams it over HTTP from its parent in the decision tree | As a step's decision: it would be sent and checkpointed again for every job, even when cached |

The rejected options were reasoned about, not built.

## What the tests found

| Found by | Defect | Fix |
|---|---|---|
| Simulator, first run | A member checked tile coverage before it merged its children's results, so no step ended | Merge first |
| Simulator | A worker that became 10x slower was measured over a window that was half normal, and got fewer rows instead of none | See `load-balancing.md` |
| Promise check | Only the root saved. If only it could not write to the store, the job hung | Each member takes a turn, one failure timeout apart |
| Promise check | An acceptor with a lease but a failing `fsync` kept its job from starting | Others adopt a job that has had no plan for 8 scans |
| Promise check | A worker cut off from the store answered `running` for a finished job | It answers 503 |
| Promise check | A root that could send but not receive stalled the job for 75 s, because nobody suspected it | Heartbeats say when their sender suspects the receiver. Under 6 s in the simulator |

The simulator missed the four defects of the promise check, or did not count them as failures: its store fails for all
workers at once, it has no clients, and it requires progress only after all faults are repaired.

## Mutation test

Seeds of 300 that gave a wrong decision when one check was disabled: plan check 7, row coverage 98, tile coverage 299, none 0.

Since partial sums list rows instead of slots, row coverage also stops most sums of another plan. Without the plan check,
17 of 300 seeds now end in an error, and the first wrong decision comes after about 700. Without the check for
duplicate results of stolen tasks, 14 of 300 seeds gave a wrong decision.
