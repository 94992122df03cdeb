# Histories

## Problem

The protocol assumed that a decision is a function of the job and its rows, so that any two members' decisions at one index are equal. Plans may run
concurrently, and that was safe only under this assumption. `edge lookup` broke it, and the simulator could not notice: its model job had one expected decision
for each index. The result was a [wrong policy](bugs/mixed-histories.md).

## Audit

From reading each step of each job kind:

| Step | Its decision also depends on | Effect of a mix in 0.6.0 |
|---|---|---|
| `edge lookup` | The owner's cache | The later steps differ: a wrong policy or a failed job |
| `blocks` of `prepare` | The blocks on the disks and in the archive | Only the reported byte counts. The later steps are the same |
| The count of training rows of `evaluate` | The shards, because it counts those that refuse | None found. It has one entry |
| `claim` of `apply` | The output directory, in which the first claim wins | None found |
| `sample`, `guess`, passes, cutoffs, `freeze` | The first plan's cluster shape, which is part of the lineage | None |
| Steps with cached parts or known results | Nothing, if the cache keys are right | None |
| `validate`, `profile` and the other summaries | Nothing, if their merges are independent of the shards | None |

A repeated tile of the first two steps can be merged with its earlier result: the lookup has all columns or none, and a `blocks` tile has one entry.
The state that a job keeps across steps is keyed by content, such as the digests of splits, so it survives a change of history.

## Options

| Option | Verdict |
|---|---|
| Make the lookup's decision constant, by running the `freeze` steps from the cache | Not built. It needs every round's decision cached, and the next such step would bring the bug back |
| Agree on each decision through the store | Not built. It adds a durable write to each step, and stops a job during a store outage |
| Put only the previous checksum in a checkpoint's key | Safe, but the first writer owns a fork. If the job continues on the other branch, none of its later checkpoints can be loaded |
| Let the root's history win | Safe, but a paused worker that returns as the root would discard all work of its successors |
| Chain checksums, and let the longest history win | Chosen |

## Design

- `DecisionLog` chains a checksum over the decisions. It is part of `StepToken`, of each message of a step, and of the exchange's `StepIdentity`.
- `Sync` and its reply list the sender's checksums. A parent adopts a longer history, and takes finished tiles only from an equal one. The first `Start` replaces
  whatever follows the common prefix. The root has the longest history, so no member's step index decreases.
- A member whose history is replaced replays it on a new program, in the same epoch.
- A checkpoint's key has the checksums before and after its decision. The keys form a tree, and a reader takes its longest path. Keys of 0.6.0 have another form and another release.
- A decision holds its step's phase, tile count and history checksum. Applying it to any other step is an internal error.

Two further paths could carry decisions into another lineage, and are closed without a reproduction: a snapshot whose plan is older than the known one, and the
decisions that a proposer passes on with a winning plan of another lineage.

## Tests, and what failed

The model job now has an entry that depends on the machine, and the oracle checks each decision against those before it. The scenario isolates the members three times
while others take over. Its first version never finished for some seeds. That was the simulator, which dropped the store requests of an isolated worker without any reply.

The first version of the test on real processes passed on 0.6.0: the resumed member read the new plan from the store before it was polled, and forgot the job.
Its reads of plans now fail until the job ends.
