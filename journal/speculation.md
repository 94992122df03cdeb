# Guessing the tree

**Problem.** Each level read every feature again. [Screening](screening.md) made those reads cheap only where gains were
huge, and only generated rows could be read selectively. On realistic rows, level 1 of 2M x 1,000 took 0.28 s with
screening and 0.06 s without it.

## Design

A guess is the exact tree of a few candidate features. One pass counts all features by the guess's leaves, and owners sum
the leaves to score every node. A node's winner is accepted if every guessed split above it has won too. Below a refuted
split, the next pass counts only that subtree's rows. Level by level is the same pass without a guess, and the sample's
tree, the candidates' tree and the job's tree are three instances of `TreeGrower`.

| Choice | Reason |
|---|---|
| The sample is a function of the row number | A repeated tile must give the same counts on any worker |
| The sample comes before any full pass, also for files | Reading the root first would make the sample free, but a right guess would then take two passes |
| A candidate must reach a quarter of the best gain in some node | With strong effects that leaves a few features, not 200: the guess of `loans` takes 0.5 s instead of 6.5 s |
| A guess stops at the first level whose splits noise can explain | Any feature may win there. The test is the `interaction` statistic against its own threshold |
| A refuted guess selects the next candidates by exact gains | The pass has just scored every feature in the refuted subtree |
| Balance checks wait until all shallower nodes are final | Otherwise a guess could change which error a refused job reports |

## Guess against level by level

Single runs. The local ones shared a machine with builds, so their CPU seconds are more reliable than their wall time. All
pairs gave equal digests.

| Realistic input | Criterion | Guess: passes, rows counted again, CPU s | Level by level |
|---|---|---|---|
| 4 billion x 2,000 generated, 48 x 8 cores | `euclidean` | 1, 0% | Not run |
| | `auto` | 2, 31% | Not run |
| 70M x 400 generated | `auto` | 2, 11%, 104 | 6, 168%, 186 |
| | `euclidean` | The sample shows only noise, and costs 3%: 6, 167%, 188 | 6, 167%, 202 |
| 70M x 200 generated | `euclidean` | 4, with three guesses: 22.9 s, of which the first pass took 6.2 | Not run |
| 48M x 120 Parquet, 3 GiB, guess forced | `euclidean` | 6, 325%, 69 | 6, 149%, 39 |

The last two rows set the limits of 400 features and 2^26 rows. A family of correlated features has up to 50 members, noise
chooses among them, and a tenth of 200 features cannot hold even one family.

I expected the guess to be right whenever the winners are candidates. That is false for `auto`. In the 4-billion-row job,
the refuted node's winner was a candidate, and won under `interaction`. The guess had taken another candidate. That is
possible only if the candidates' `payoff` winner passed the z test, while a feature outside them had a greater payoff and
failed it. No choice of candidates prevents that.

## What did not pay

- **Keeping the candidates' bins in memory** for generated rows. By the costs in [bin-overflow.md](bin-overflow.md), touching
  2 GB takes about as long as generating them five times. Estimated, not built. Candidates from files are cached like any column.
- **Spilling bins grouped by node.** A repair of a spilled job reads all spilled bins, although it counts only its own rows.
  Grouping needs the permutation that [counting in row order](counting.md) removed, 0.5 ns for every cell of every job. Not built.
- **Coarse bins for the features that only need refuting.** That would cut most of the traffic of `loans`. On realistic rows,
  the deepest winners have 2 to 20 times the gain of noise, and even with exact positives, runs of more than about 4 bins
  make the bound exceed that. Estimated, not built. The last commit with coarse bins is 26346e0.

## Where the time goes

A realistic job, by profile: increments 23%, binning 18%, generation about 15%, selecting the guess's rows 4%, new pages 4%,
Rice coding 3%. The guess takes a fifth as long as the pass.

Jobs of tens of millions of rows whose bins spill are bound by the disk. Each of five further passes reads about 5 GB of
48M x 120 at this machine's 1.8 GB/s, whatever the queue depth, while the first pass takes 11 s.
