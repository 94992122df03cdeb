# Strata in one pass

**Problem.** Rates are randomized within risk tiers. On the public loan experiment, with `offer4 < 7` as the treatment,
the confounding check refuses the pooled job. One job for each tier reads the files once for each tier, and gives several
policies with different manifests.

**Design.** The tree has one root for each stratum, and a row starts at its stratum's root. Counting, encoding and
reduction are unchanged, and keep every declared class. The owner permutes a histogram in place so that the stratum's
classes come first, and scores it under settings that declare only those treatments. No other design was built.

**What failed.** The first pass checked confounding only in the roots that it searched. A stratum whose label was constant
within each treatment could not be split, so it was never checked. That pass now counts such roots too.

**Cost.** Model `realistic`, 20M x 100, 8 treatments, depth 6, 8 random strata, Parquet in memory, 6 cores of a loaded
machine. Seconds: median (range) of 3 alternating runs, or 6 in the last row.

| Job | Nodes | No strata | 8 strata |
|---|---|---|---|
| `auto`, freezing | 23, 32 | 6.85 (6.63 to 8.84) | 6.68 (6.26 to 7.04) |
| `auto`, stored manifest | 23, 32 | 3.36 (2.93 to 3.42) | 3.00 (2.67 to 3.11) |
| `euclidean`, freezing | 99, 666 | 6.60 (6.53 to 6.89) | 8.03 (7.47 to 8.68) |
| `euclidean`, stored manifest | 99, 666 | 3.05 (2.78 to 3.66) | 4.47 (4.08 to 5.15) |

Finding the strata takes 0.02 s. Most of the difference is in the deep levels, which have more nodes.
