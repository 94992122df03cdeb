# Binning

**Problem.** A worker of the nightly job bins 13 billion values, and bins again those that it cannot keep. A prefix table
with a linear search took 2.3 to 4.1 ns a value in the design probe, and handles neither both signs nor clusters.

**Method.** `histogram_benchmark`, one virtual core of an AMD EPYC (Zen 5, about 3 GHz). Other jobs loaded the machine, and
one binary varied by 2x between minutes, so alternating runs were useless. Variants therefore ran *simultaneously on one
core*, and we compared CPU time (median of 3). Compare figures within a table row only.

## Design

A float32 becomes an ordered integer key. A four-level search in registers finds one of 16 key intervals. Each interval has
cells of one power-of-two width, chosen by greedy merging under the cost "cells + 128 x collisions". A cell is one 32-bit
entry with `(entry + key) >> shift` equal to the bin: the addition's carry is the comparison with the cell's threshold. Cells
with several thresholds fall back to a short binary search on the float64 edges. A table for 4,095 edges has 30 to 47 KB
and takes 46 to 58 microseconds to build, so it is rebuilt for each shard and never cached.

## Changes

Nanoseconds a value, 4,095 edges, AVX-512 unless stated.

| Change | Before | After | Kept |
|---|---|---|---|
| Fewer operations a tree level, NaN as table cell 0, input prefetch | 0.97 | 0.77 | yes |
| Interleave the searches of 4 vectors | 0.77 | 0.72 | yes |
| Gather instructions instead of scalar loads | 0.72 | 1.03 | no |
| The same, AVX2 | 1.91 | 2.37 | no |
| Collision cost 256 instead of 32 (128 gives the same table sizes here) | 0.72 | 0.64 | 128 |
| Scalar loads of one group inside the vector loop of the next (lognormal) | 0.87 | 0.84 | yes |
| float64: gather the next edge and compare, instead of a scalar comparison | 3.14 | 3.20 | no |
| float64: compare only values that were rounded onto a threshold (separate runs, fastest iteration) | 1.49 | 0.78 | yes |
| Fallback: 8 searches in registers instead of one pass a step (100 clusters) | 14.8 | 7.7 | yes |

Wrong guesses: we expected gather instructions to win, and a scalar lookup to cost half a cycle. Alone, the lookup loop costs
0.45 ns (1.35 cycles), which is most of the final time. Overlapping it with the vector search gained 3%, not the expected 25%.

## Result

Means of two runs on the loaded machine. The limit of two stores a cycle is 0.17 ns.

| Distribution | AVX-512 | AVX2 |
|---|---|---|
| Normal | 0.61 to 0.63 | 0.78 to 0.79 |
| Lognormal | 0.58 to 0.63 | 0.80 to 0.81 |
| 30% zeros | 0.81 | 1.00 to 1.02 |
| 5 narrow clusters | 0.83 to 0.85 | 0.85 to 0.97 |
| 10 values (no table) | 0.27 to 0.28 | 0.43 to 0.44 |
| Normal, float64 | 0.81 to 0.86 | 1.88 to 1.92 |
| 100 narrow clusters | 6.6 | 6.8 to 7.0 |

The last row is the worst case that we found: 16 intervals cannot isolate 100 clusters, so nearly every value takes the fallback.
