# Screening features in coarse bins

Screening was removed after 26346e0. It discarded almost nothing on weak effects: see [speculation.md](speculation.md).

**Problem.** A depth-6 tree has 63 x 16 x 4,096 counters for each feature, however few rows a worker holds. Encoding,
sending, merging and scoring them took a fifth of the cached 2M x 1,000 job and most of the 16-process job. On 25
machines, level 5 took 20 s where level 1, with as many rows, took 9. Each of those loops had already been tuned.

**Idea.** The scoring filter already discards blocks of 16 bins by a proven bound that needs only the counts at the
block's boundaries. So workers can count only boundaries, and count the inside for the few features that survive.

## Which boundaries

These figures are estimates, not measurements. A block with the share w of a node's rows, at the share x from its nearer
end, adds about 0.45 w² / x to the bound on a `euclidean` gain. With 256 equal blocks the first few alone exceed the
planted gains of 0.003, and nothing would be discarded. Widths that grow with the square root of x make the slack about
equal everywhere: 2.5e-4 with our three-line approximation, or 6e-5 with 512 blocks. Two more cases break the bound:

- A value on 30% of the rows inside a longer run. The manifest has no counts, so the root counts all bins and reports
  such values, which then get a run of their own.
- A run of one bin at the end of a column, whose box allows any rate. It uses its one candidate's bound.

## How rows reach coarse bins

A stand-alone loop with 45% of the rows selected. Nanoseconds a counted cell, best of 300.

| Option | 1 node | 4 nodes | 16 nodes |
|---|---|---|---|
| Count all bins (16-bit counters), without encoding | 0.46 | 0.56 | 0.64 |
| Look up each row's coarse bin in a table | 0.71 | 0.76 | 0.75 |
| The same with four copies of the counters | 0.65 | 0.77 | 0.77 |
| Arbitrary boundaries by SIMD rank in a bitmap (AVX-512 only) | 0.62 | 0.57 | 0.67 |

I expected smaller tables to make counting faster. They do not: the loop is bound by loads and stores, and a map adds to
them. So the map is arithmetic, and applied to rows only when a segment has under three rows for each bin. Denser
segments count all bins and sum the counters, which on a busy core took level 1 from 1.18 to 0.91 ns with AVX2.

## Each change

Seconds from submission to the save with cached bins, three runs, on 16 vCPUs beside builds.

| Version | 2M x 1,000 | Its level 1 / level 5, ms | 2M x 500 on 16 processes | MiB sent |
|---|---|---|---|---|
| 0.1.0 | 0.75 to 0.86 | 78 / 175 | 0.91 to 0.96 | 1,818 |
| Screening (c723404) | 0.66 to 0.72 | 115 / 108 | 0.79 to 0.85 | 688 |
| The root retains coarse histograms, dense segments are summed, and row lists are built in parallel | 0.64 to 0.66 | 70 / 105 | 0.71 to 0.76 | 663 |
| Up to 16 features in a tile for workers with few rows, and unrolled codecs for 256 counters | 0.66 to 0.76 | | 0.74 to 0.79 | 664 |

The last row is within noise, although context switches fell from 10% to 7% of the 16-process profile. Its smaller node
batches for steps with few columns took the cutoffs from 32 to 16 ms. On 25 machines, screening and the faster binning of
[binning.md](binning.md) together took the main job from 92 to 97 s to 55 s, and its traffic from 1.7 to 0.6 GB a worker.

## Where it loses

A model that had not written it compared 1,390 seeded jobs with 0.1.0, found no difference, and found these costs. CPU
seconds:

| Input | 0.1.0 | Screened | After the correction |
|---|---|---|---|
| Over four frequent values in each feature, depth 12 | 5.5 to 6.9 | 6.9 to 8.1 | 6.0, 7.0. Retention had assumed coarse histograms |
| 100,000 x 500, depth 14, `min_leaf_rows` 1 | 4.5 to 5.9 | 5.5 to 6.4 | 4.5, 5.1. The rule that ends screening had ignored each histogram's fixed cost |
| Correlated features of 65,535 bins | 2.3 to 2.5 | 3.1 to 3.7 | Not corrected |

If all features tie, one level is counted about three times, and later levels are not screened. Billions of rows with no
gain above the slack should behave the same way, but that was not measured.
