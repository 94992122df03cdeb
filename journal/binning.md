# Binning

**Problem.** A worker of the nightly job bins 13 billion values, and bins again those that it cannot keep. A prefix table
with a linear search took 2.3 to 4.1 ns a value in the design probe, and handles neither both signs nor clusters.

**Method.** `histogram_benchmark`, one virtual core of an AMD EPYC (Zen 5, about 3 GHz). Other jobs loaded the machine, and
one binary varied by 2x between minutes, so alternating runs were useless. Variants therefore ran *simultaneously on one
core*, and we compared CPU time (median of 3). Compare figures within a table row only.

## First design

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

## Result of the first design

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

## Second design

Binning was then 31% of a worker's time on generated rows. Three things changed:

- The empty keys around zero are removed by a subtraction. Then 16 intervals of *equal* width fit most columns, and a shift
  replaces the search. The search remains for columns whose table would exceed 12 cells an edge.
- Cell entries are loaded directly into vector lanes.
- A cell with several thresholds has a subgrid of narrower cells. Only float64 values still need a binary search.

**The limit.** A loop of nothing but indexed loads (`histogram_benchmark --benchmark_filter=indexed`) takes 0.23 ns on a
table of this size, in a run in which binning took 0.43 ns. In a standalone probe that loop varied between 0.17 and 0.38 ns
from one second to the next, for every addressing mode. We attribute this to the core's other hardware thread. Gather
instructions took at least 0.39 ns.

Each row is one simultaneous pair, on normal values unless stated.

| Change | Before | After | Kept |
|---|---|---|---|
| Load entries into lanes, and compute the bins in the same loop | 0.63 | 0.56 | yes |
| Gather instructions in that loop | 0.60 | 0.93 | no |
| Load two cell indices with one instruction | 0.60 | 0.64 | no |
| Interleave 8 searches instead of 4 | 0.56 | 0.50 | yes |
| Separate loops for the search and the loads, which is simpler | 0.50 | 0.50 | yes |
| Intervals of equal width | 0.84 | 0.70 | yes |
| The same, AVX2 | 0.80 | 0.65 | yes |
| A third loop that only loads entries | 0.42 | 0.44 | no |
| Test for subgrids once a batch instead of once a vector (without the second pass that it needs) | 0.42 | 0.40 | no |
| 100 clusters: subgrids, one value at a time | 7.2 | 6.4 | replaced |
| 100 clusters: one level at a time without branches, and narrower first cells | 6.5 | 4.4 | yes |
| 100 clusters: that loop split in three | 5.1 | 5.2 | no |
| 100 clusters: one vector at a time | 2.9 | 2.1 | yes |

Wrong guesses:

- We first removed the whole gap around zero. Zero then shared a cell with the next edge, so 30% of some columns took
  a subgrid. The microbenchmark did not show it, and the job's profile did.
- We expected a table for 256 edges, which would serve coarse bins, to be much faster than one that fills the L1 cache.
  In the job's profile it gained 4% relative to generation.
- We expected scalar subgrids to cost about 2 ns.

Both designs in simultaneous pairs, on a busy core. On a quiet one, normal values take 0.56 and 0.43 ns.

| Distribution | AVX-512 | AVX2 |
|---|---|---|
| Normal | 0.97 to 0.75 | 1.35 to 1.09 |
| Lognormal | 1.00 to 0.79 | 1.38 to 1.14 |
| 5 narrow clusters | 1.07 to 0.97 | 1.46 to 1.43 |
| 10 values (a fifth level now serves up to 32 values without a table) | 0.35 to 0.36 | 0.66 to 0.76 |
| Normal, float64 | 1.56 to 1.42 | 2.89 to 2.87 |
| 100 narrow clusters | 7.3 to 3.4 | 7.8 to 4.2 |

Building a table fell from 67 to 48 microseconds.
