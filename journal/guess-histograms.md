# The pass subtracts from its guess's histograms

**Problem.** A guessed pass counted every row of the candidates again. [At full size](full-size.md) they are a seventh of its cells, and the guess's last step
has just counted them in the parents of the pass's leaves.

## Options

Estimates for one full-size holder, with 13 candidates of 176M rows, from [its profile](holder-limits.md).

| Option | Gain | Assessment |
|---|---|---|
| A sixth step of the guess, and a pass without the candidates | None | The step waits for the slowest of 499 machines, about 1.9 s, and the pass saves 2.0 |
| The same tiles within the pass's step | 0.8 core-s | The pass would take the candidates' winners, runner-ups, gains and confounding checks from earlier decisions. One step would need two `NodeCounter`s |
| **The owner derives the larger leaf of each pair, and scores all nodes as before** | 0.8 core-s | Chosen. It is the existing sibling subtraction with several parents in one `SiblingSet`. No decision depends on it |

## Design

- A `SiblingSet` lists parents: each guessed node with two leaves, and then the parent of the whole set if it has one. The lookup tells which of them the owner holds.
  A parent above a derived leaf is not used, so no derivation depends on another.
- The guess's last step now keeps its nodes, because the depth that later steps search is that of the job.
- An owner followed from a column's index in its step, which differs between the guess and the pass. If a row group counts one column a tile, it now follows from the feature's index in the job.
  That holds from 8.4M rows in a row group. A hash of the name would be simpler, but would give some owners about 10 tiles instead of 4, at 23 MB each by estimate.
- Tiles of several columns subtract only if all of their columns are candidates, so small jobs and jobs by rows rarely gain.

## Result

24 Zen 4 machines with two threads formed one row group, with 176M x 960 prepared realistic rows whose effects were multiplied by up to 7. The job has one pass
under `euclidean`. Builds alternated twice, with two searches after a discarded first one. The new build also has [the faster segments](segment-keys.md). All digests were equal.

| Pass | Before | After |
|---|---|---|
| CPU seconds of the mean member | 8.24, 8.18, 8.63, 8.14 | 7.71, 7.49, 8.25, 7.75 |
| Task seconds of the median member | 4.8, 4.7, 5.0, 4.7 | 4.5, 4.3, 4.7, 4.5 |
| Seconds | 5.3, 5.5, 5.4, 5.4 | 5.1, 5.0, 5.5, 5.2 |
| The client's seconds for the whole job | 11.1, 11.3, 11.7, 11.6 | 10.9, 10.8, 11.5, 11.4 |

So the pass takes 0.5 core-seconds less, with about 8 candidates a holder. The faster segments account for about 0.05 of that, by the profiles. This has not run at full size, where I expect 0.4 s.

**Costs.** A holder builds a second set of segments, for the smaller leaves. That takes about 0.1 core-s and 1.1 bytes of cache for each row, so a holder with one candidate loses a little. With
`reuse_histograms` off, a guessed pass now has a lookup round. The guess's second level finds the root's histograms of its first candidates in every row group, and also builds two sets.
