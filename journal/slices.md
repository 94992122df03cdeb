# Progress within a tile

**Problem.** A tile needed all rows within one epoch. Steps of few tiles, such as `validate`, a level of few features or fingerprint version 1, therefore never ended
under frequent suspensions or replacements ([the bug](bugs/interruptions-discard-tiles.md)).

## Options

Only the last was built. The others were rejected by counting.

| Option | Price |
|---|---|
| Each member keeps its own sums across epochs | They are lost with it. In K47 a member lives for 0.4 of the time that its rows take, so the step still never ends |
| Members store their own sums when an epoch ends | One put for each member and epoch. A new plan moves rows, and a sum that spans two members' rows serves neither |
| Members report their own sums at the synchronization | The root receives W sums for each tile, without flow control, or the decision tree must merge. The report also waits for the running shard |
| Every step has tiles of bounded rows | Each job pays for further tables and rounds, and the sums would enter its decisions |
| **A stalled step reduces slices of rows, and owners save the total** | A barrier for each slice, and only after interruptions. The first interrupted epochs are lost |

A slice uses the existing reduction, with its credit, stealing and coverage checks. There is one saved sum for each tile, and where two meet, the larger replaces the other.
So the only new addition is the owner's, and it passes the same disjointness check as any input.

Slices grow by half in each round, so their size needs no clock and no estimate of the next interruption. The running one is about a third of the epoch's work at most.

## Measurements

Simulated time over that without faults: 4 members, two steps of 40 s, and an interruption every 2 s (9 s if all are killed). No epoch outlasts a task.

| Step | One killed | One drained | All killed | Suspended |
|---|---|---|---|---|
| 1 tile | 2.0 | 2.6 | 2.6 | 1.8 |
| 4 tiles | 1.6 | 1.8 | 2.2 | 1.4 |
| 12 tiles at width 4 | 1.5 | 1.7 | 2.2 | 1.3 |

A build that sliced every step of every job passed 55 integration tests that compare policies, fingerprints and outputs with the reference. Three others failed, as they should:
they assert that prepared blocks are not sent again, and a cut shard has no blocks.

## What failed

- A round has only tiles with equal saved rows. We first took those of the lowest tile. An epoch usually ends when some tiles of a slice are saved and others are not, so
  the tiles diverged, and then ran one at a time on one holder: over 4x at width 4. Lagging tiles now catch up first.
- A root stored nothing in its first half of a failure timeout. With members that lived for 1.3 s, each loss of both discarded all saved sums. That delay now ends with the first sum.
- The root began its next slice only at the next event, and a single member has none. The simulated random faults showed it at once.
- A read failure names its task's shard, and the next plan moves those rows. In a slice that would have taken 32 epochs for each shard, so the whole shard is named.

## Costs

- Without two stalled epochs in a row or a suspension, none.
- The first slices of an epoch cut one or two shards of each member. Those have no blocks or cached state, so they are read from the input.
- From epoch 3 on, the first step of an epoch may reserve up to a fifth of the cache for copies of large sums. A root without that room counts no slices.
- Steps whose epochs do finish tiles are as slow under churn as [before](churn.md): their cost is the lost blocks.
