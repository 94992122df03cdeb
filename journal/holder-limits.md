# What limits a holder at the full-size load

**Problem.** [The full-size search](full-size.md#release-060) takes 31 s, and the target is 18.

**Questions that one machine cannot answer.** What does a holder of a wide row group do in each step of the guess? Do tables that fit the L1 cache pay on Zen 4?

**Answer.** The counting loops are within about 1.4x of the same loop with one node, and no variant was faster. A step of the guess spends 40% of its time on its rows' state, and 20% on its tail.
No remaining change that I found is worth more than 2% of the job, so 18 s needs another design or more machines. [Subtraction in the pass](guess-histograms.md) and [faster segments](segment-keys.md) gained 2.5% together.

## The profile

24 Zen 4 machines with two threads formed one row group, with 176M x 960 prepared realistic rows and larger effects. So a holder had the rows of the full size, and 40 of its 90 columns.
The search took 11.8 s: sample 0.7, guess 4.5, pass 5.3, cutoffs 0.5, saving 0.3. Each step of the guess took 0.85 to 0.94 s:

| Seconds of a step | Work | CPU: worker / network and kernel / idle |
|---|---|---|
| 0 to 0.35 | The split's holder routes the rows, and each holder receives 22 MB of leaves, builds its segments and counts its first tile | 30% / 33% / 33% |
| 0.35 to 0.7 | About 7 further tiles, at 0.04 s each | 75% / 14% / 8% |
| 0.7 to 0.9 | The last holders, and the decision | 30% / 16% / 50% |

| Core-seconds of one holder | Guess | Pass |
|---|---|---|
| Indices and increments | 1.70 | 5.31 |
| Unpacking and selecting rows | 0.59 | |
| Segments and bit planes | 0.63 | 0.24 |
| Loading and verifying the tables | | 0.31 |
| Checksums of blocks | | 0.27 |
| The worker's other user time | 1.0 | 1.2 |
| The worker's kernel time, with page faults of under 0.2 | 0.21 | 0.42 |

## What failed

Ns a cell in stand-alone loops on packed bins. With AVX-512 on the 24 machines, both threads ran at once, and the figures are medians of the machines.

| 32 uneven leaves | Zen 4, AVX-512 | Loaded Zen 3, AVX2 |
|---|---|---|
| The present loop | 0.82 | 0.84 |
| The same with one node, as a limit | 0.59 | 0.60 |
| Partitioning 32,768 rows into 4 / 8 groups of leaves with `vpcompressw` | 0.84 / 0.98 | |
| One pass over those rows for each of 4 / 8 groups | 1.10 / 1.45 | |
| Row ids listed by leaf within 2,048 / 8,192 rows, which gather unpacked bins | | 1.18 / 1.02 |

I had expected partitioning to gain 20%, because the loop's time matches the L2 cache's bandwidth. But the loop with one node is not much faster.

| 38% of the rows in 2 to 8 nodes, Zen 3 | Ns a cell |
|---|---|
| The present loops | 0.36 to 0.41 |
| Listed row ids instead of a mask | 0.37 to 0.44 |
| Unpacking within the selection loop / also interleaved with the increments | 0.35 / 0.36, against 0.36 |
| Prefetching between the increments instead | 0.36 |

**Wrong guess.** I expected page faults of row state on the heap to cost 1 to 3 core-seconds, and planned to move it to the page pool. They cost under 0.2. They were 1.4 in a run whose disks
lacked room for 4% of the blocks. Its thieves fetched anchors and built blocks, and its pass took 1.7 times as long for each cell.

## Estimated, and not built

Seconds of the median member at full size.

| Change | Gain | Obstacle |
|---|---|---|
| Building the segments of any shard whose leaves have arrived, while a task waits for another | 0.25 | Nothing arrives in a step's first 0.1 s, and the network uses a third of the CPU meanwhile |
| Keeping other members' classes for later jobs | 0.15 | A new kind of cached data |
| Evaluating the root's cutoffs in the confounding step | 0.05 here, and one barrier | |
| Dropping candidates after three levels, now that their owners stay | 0.3 | More repairs |
| Starting the next level from a provisional winner | Up to 2.5 of the guess's tail | Two steps would run at once, which the protocol excludes |
| Guessing from a part of the rows | None | A threshold that differs by one bin refutes the subtree |
