# Runner-ups and fixed splits

On 30 nights of a rolling window with constant effects, the root's feature changed 13 times. An analyst could neither see
which split came second nor keep one.

## Runner-ups

A search keeps its best k + 1 features under each criterion, and the filter's threshold is the last of them. A tile has at
most 16 features, so the threshold is much weaker than before, and `interaction` loses its minimum gain too. I expected to
need thresholds that an owner's tiles share. They were not built: scoring is too small a part of a large job. Guesses and
samples keep k = 0.

Two warm workers of 3 threads on a machine with a load of 30 to 50, a stored manifest, alternating runs. Medians of the
workers' CPU seconds, and wall seconds in parentheses. Single runs differ by up to 20%.

| Input, depth 6 | Nodes | Runs | k = 0 | k = 3 | Regrowing, k = 0 | Its share of the rows |
|---|---|---|---|---|---|---|
| Realistic 70M x 400, generated, `euclidean` | 113 | 2 | 195 (34.4) | 192 (35.5) | 37 (7.1) | 12.4% |
| The same, `auto`, guessed | 47 | 2 | 100 (18.6) | 95 (18.2) | 49 (9.3) | 12.6% |
| Realistic 8M x 200, Parquet, `euclidean` | 95 | 5 | 5.77 (1.18) | 5.62 (1.14) | 0.87 (0.28) | 10.2% |
| The same, `auto` | 11 | 5 | 4.40 (0.93) | 4.50 (0.96) | 1.02 (0.30) | 17.2% |
| `loans` 8M x 150, generated, `euclidean` | 127 | 3 | 6.17 (1.40) | 6.82 (1.41) | 1.46 (0.43) | 12.5% |
| The same, `auto` | 127 | 3 | 5.74 (1.47) | 6.31 (1.55) | 1.46 (0.59) | 12.5% |

Small nodes cost more: a `kl` tree of 8,597 nodes on 300,000 rows takes 5.4 s instead of 2.2 s. The policy's exact gains are
computed on one thread.

## Fixed splits

| Option | Result |
|---|---|
| Pass the fixed tree as a guess that always wins | Not built. A guessed subtree travels in one tile, which limits it to about 32 leaves. |
| One step routes the rows and counts the fixed leaves | Chosen. It reads only the split features, and the next pass reuses its routing. |
| With k > 0, grow from the roots and replace each fixed node's winner | Chosen. Guesses follow the fixed splits, and no other code changes. |

Without cached bins, a pass reads all rows however few it counts. That is the 9.3 s above: the regrown node had too few rows
for a guess, and took three passes against the whole job's two. With a forced guess it took 5.9 s, in one run.

The confounding check needs every column over all rows, which would cost more than the regrowing. A step that asks whether
any worker remembers the result was rejected: its decision would depend on caches, so two epochs could derive different
steps from it. Instead the step always runs, and a worker that remembers a pass sends a marker that absorbs the other partial
sums. The decision is the same either way, and the step takes 0.01 to 0.02 s.

## Edited policies

The check is not part of `parse_policy`, so `verify` still reports an edited bundle as a difference, and stored jobs resume.
It recomputes gains, which catches the likeliest edit: a runner-up copied into `split`. It adds 0.75 s to `show` for the `kl`
tree above. A threshold moved to another edge cannot be detected without the rows.
