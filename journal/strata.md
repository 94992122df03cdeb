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

## Times of release 0.3.0

Seconds on 16 cores of Zen 3. `exactsplit run --workers 1` on realistic 20M x 100, to which pyarrow added a random column of 8 values for
`treatment.strata`.

| Criterion | Strata | Leaves | With freezing | Peak GiB | Stored manifest |
|---|---|---|---|---|---|
| `euclidean` | None | 50 | 2.31 (2.10 to 2.62) | 3.50 | 1.41 (1.34 to 1.57) |
| `euclidean` | 8 | 314 | 3.05 (2.78 to 3.35) | 3.54 | 2.18 (1.88 to 2.51) |
| Default | None | 12 | 2.00 (1.69 to 2.40) | 3.50 | 1.20 (1.11 to 1.83) |
| Default | 8 | 24 | 1.86 (1.69 to 2.66) | 3.54 | 1.32 (1.04 to 1.75) |
