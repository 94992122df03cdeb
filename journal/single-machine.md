# Tuning the whole job on one machine

**Problem.** Each kernel was tuned alone, on our own generator's files. `bench/shapes.py` and `perf` on whole jobs showed
costs between the kernels, and on files that pyarrow writes. The main job's profile was already flat: no symbol had 7%.

Other processes loaded the machine (load average 30 to 200 on 32 vCPUs), so figures are CPU seconds unless stated.
Variants ran alternately, or "paired": at the same time on the same cores. The base job is 4,194,304 x 100 on 16 threads.

## Changes

| Change | Job | Before | After |
|---|---|---|---|
| Bin a column's cached values after its last freezing round, instead of decoding it again | base | 16.8, 12.1, 13.4 | 9.1, 8.3, 8.7 |
| Freeze 32 columns at a time instead of all that fit | base | 9.4, 9.4, 8.6, 15.3; 2,296 MiB | 8.6, 9.3, 9.3, 8.9; 1,510 MiB |
| Split CSV fields before a quote with SIMD (with the first change) | base as one CSV | 63.0, 49.7 | 36.3, 39.1 |
| The same, wall time of indexing, which only this change affects | | 0.57 s | 0.19 s |
| Permute each chunk of bins by class while it is in L1 (paired, user time) | 2M x 1,000, stored manifest | 18.0, 18.1, 17.0 | 14.8, 15.6, 16.5 |
| | with freezing | 26.8, 20.5, 22.2 | 21.4, 19.0, 19.8 |
| Three dictionary indices from each load (paired, `input_benchmark`, ms) | continuous values | 180, 269, 255 | 173, 251, 250 |
| | 20 values | 143, 98, 143 | 130, 90, 129 |

pyarrow quotes every string, so one text column had sent every CSV record down the scalar path: 23% of the profile.

Clearing new pages took 27% of the base job's samples, and 52% with float64, when the host had to supply them. That cost
varies between runs, so the column limit mainly removes bad runs and saves memory. A limit of one column a thread saved
another 135 MiB, but its extra steps lengthened freezing from 0.78 to 0.99 s. The limit is two columns a thread, or 2^23
cells a thread if that is more.

## Low memory limits

2M x 1,000 with `--memory-limit 257MiB` took 182 s and reached its limit. A job with 96 MiB exceeded its limit by 2 MiB.
The budget preferred six threads with shards of 65,536 rows, so each histogram, lookup table and spilled buffer served
few rows. Neither the manifest nor the index of 31,000 spilled buffers was charged.

The budget now gives up threads before shards fall below 262,144 rows, and the manifest is reserved from the cache. With
256 MiB the job then took 39 s and peaked at 207 MiB. That also includes the larger node batches of
[tile-shape.md](tile-shape.md), which alone gave 109 to 60 s at 300 MiB.

## What failed

| Attempt | Result |
|---|---|
| Keep values until the last round at any memory limit | At 256 MiB they pushed the candidates to disk: 269 s instead of 182. They are now kept only if all bins fit too |
| `-fno-tree-slp-vectorize`, because GCC passes the gather's indices through the stack | Paired, the permutation was 2 to 15% slower. The instructions were not the limit: memory traffic was |
| Disable glibc's fast bins, because `malloc` had 16% of the samples with 10,000 files | 42.2, 39.8 against 39.4, 45.4 |
| Read labels in larger pieces, on one row group of 60M rows | 16.5, 11.5, 13.3 against 8.7, 12.1, 11.5, and the same wall time. Small pieces also bound the memory of distinct invalid labels, so they stay |

## Next bottlenecks

- Small Parquet files: each footer is parsed twice, for the inventory and for reading, and a column chunk has a fixed
  cost with a flat profile.
- A worker process loads 140 shared libraries, most of them dependencies of libarrow that we never call.
- Deep levels: a depth-14 tree takes 4x the time of a depth-6 tree.
- With generated input, each refined (feature, node) pair gathers its row numbers again: 18% of a 67M x 100 job.

## A busy machine overstated the ratios

With the other 16 vCPUs busy, the ratios to LightGBM were 10.6x from Parquet, 2.8x from cached bins and 3.1x on 16
processes. On the idle machine, against the same LightGBM setting, they were 11.4x, 1.86x and 2.96x. The load had slowed
LightGBM's tree from 1.59 to 2.69 s, and ours only from 0.86 to 0.97 s.

For 0.2.0, a series on the idle machine just before the last change gave 11.9x, 2.6x and 5.3x. We discarded another that
gave 6.3x from cached bins: a microbenchmark was still running on one of its 16 cores, and LightGBM's tree took 3.6 s.
Alternating with 0.1.0, the main job takes 1.74 s instead of 2.06 with freezing, 1.36 instead of 1.65 with a stored
manifest, and 0.69 instead of 0.86 with cached bins.

## Kernels with AVX2, after 0.3.0

Shares of the profile of realistic 2M x 300 with freezing, on a busy Zen 5 machine with AVX-512 disabled. Pairs of runs
differed by 5%, so none of these gains is established for the whole job.

| Change | Its own effect |
|---|---|
| One shuffle from a table selects eight bins | 64 treatments, with the next row: 9.5 to 8.7 user seconds. The share of 4.2% in this job did not change |
| One lookup for a grid cell's shift and offset, with the binner's kernel | The two freezing passes: 19.4% before, 18.3% to 19.3% after |
| The selected bins of several chunks go to the counter in one call | Not timed alone |
| Gather rows below a density of 1/48 or 1/96 instead of 1/24 | No gain. Not kept |
| Skip the copy of a Parquet batch without nulls | Wrong: that copy turns -0 into 0. Not kept |

The profile stays flat: increments 12%, each freezing pass and binning 9%, the kernel's copy 8%, Snappy 4%. 16x LightGBM needs
a design with fewer passes over the values.

`quantile/integer_encoding` keeps its own block packing. That of `segment_encoding` pads a block to 64 bytes, which would
enlarge the short arrays of a broadcast decision. This was not measured.

Medians of alternating runs on idle Zen 3 cores, in seconds, with equal digests. The first three rows of the second group are
from 973bdb1, as are the documented figures of all suites but `settings`. The others are from 5854a8c.

| Job, `euclidean` | 0.3.0 | After |
|---|---|---|
| Realistic 2M x 1,000, with freezing / cached | 1.40 / 0.42 | 1.35 / 0.45 |
| Mixed-type 2M x 1,000, with freezing / cached | 1.70 / 0.43 | 1.68 / 0.43 |
| 2M x 500 on 16 workers, cached | 0.58 | 0.56 |

| Job, `euclidean` unless stated | 0.3.0 | After |
|---|---|---|
| 40M x 6 | 0.64 | 0.60 |
| 2M x 200 in 256 MiB | 3.03 | 2.60 |
| 48M x 120 in 3 GiB, alone | 28.0 (27.2 to 31.4) | 24.2 (21.9 to 26.6) |
| The same, beside the next | 34.5 (34.1 to 35.6) | 28.2 (23.1 to 29.8) |
| The same, default criterion | 33.0 (27.8 to 35.8) | 26.2 (25.6 to 27.6) |

The ratios to LightGBM are lower than those documented for 0.3.0, although the two releases take the same time. LightGBM's
tree took 1.08 s instead of 1.47, and the host was busy during the realistic series, in which our job took 1.71 s.
