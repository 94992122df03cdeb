# Segments from one byte for each row

**Problem.** In every step, each holder builds the table index of all rows of its row group. That was a sixth of [its CPU time in the guess](holder-limits.md), and precedes all counting.
The vector path took at most 4 nodes. It looked up two bytes of a table index for every row, selected the counted ones, and converted those to one-byte offsets in two further passes.

**Design.** Within a run of one treatment, the node and the label identify the segment, and fit in one byte for up to 64 nodes. So a block first selects these keys. Only the selected
keys, about 38% of the rows below the root, are then counted and looked up, directly as offsets. A run's base and width follow from the keys that it has. This replaces the vector path, and also takes listed rows.
A block with a run of mixed treatments takes the general path as a whole, where only those chunks did before.

## Result

`counting_benchmark`, ns a row with AVX2 on a loaded Zen 3. Medians and ranges of six alternating runs.

| Case | Before | After |
|---|---|---|
| Root | 0.74 (0.54 to 0.97) | 0.52 (0.32 to 0.60) |
| 1 node with 35% of the rows | 0.59 (0.46 to 0.86) | 0.51 (0.41 to 0.62) |
| 4 nodes | 0.83 (0.59 to 1.06) | 0.58 (0.43 to 0.71) |
| 16 nodes | 1.72 (1.35 to 1.82) | 1.33 (1.07 to 1.61) |
| 32 leaves | 3.22 (2.66 to 3.38) | 2.59 (2.11 to 2.96) |

On the 24 machines of [the other change](guess-histograms.md#result), which does not affect the guess of one row group:

| Five steps of the guess | Before | After |
|---|---|---|
| CPU seconds of the mean member | 4.63, 4.58, 4.85, 4.79 | 4.41, 4.42, 4.52, 4.61 |
| Seconds | 4.2, 4.2, 4.5, 4.3 | 4.0, 4.1, 4.3, 4.5 |

That is 0.22 core-seconds, which do not depend on the number of candidates. The gain in wall time is within the noise.

## Not kept

| Attempt | Result |
|---|---|
| Counting up to 64 keys by vector comparisons with AVX2, instead of 16 | No change |
| Folding constant bit planes into the first store of `combine_planes` | 0.09 ns a row, or 0.3% of a full-size search by estimate. Not worth its code |
| Building the mask and the counts from the bit planes, without bytes | Estimated at a further 0.3 core-s. It needs a second form of `SegmentInput`. Not built |

## A single class

The sanitizer builds' bounds checks failed in two unit tests with one class, where the key of the second label has no segment. A job's class count is a multiple of the label count, so no job reached that.
Keys now require such a count, and other input takes the general path.
