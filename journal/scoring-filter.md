# Scoring candidates in floating point

## Problem

A depth-6 tree on 1,000 features has about 260 million candidates. One exact gain with 8 treatments takes 10 to 40 µs, and
350 µs for `kl`. A tile has only a few features, so even one exact gain for each tile and node would cost as much as the scan.

## Decision

Bound blocks of 16 bins, score only the blocks that remain, and let tiles report float64 bounds instead of exact gains.
docs/scoring-filter.md has the proofs.

## Options

`search_benchmark`, `euclidean`, 8 treatments, 4,096 bins, 3 features of pure noise, set-up and conservation check included.
Nanoseconds a bin on a Zen 5 virtual core with AVX-512: the range of three alternating runs, each the fastest of 15
iterations. The machine was busy, which explains the wide ranges. Reading the histogram from L2 takes 0.34 ns.

| Variant | 1,000 rows | 62,500 | 250,000 | 2 million | 4 billion |
|---|---|---|---|---|---|
| Chosen | 1.4-1.9 | 2.3-2.6 | 3.1-4.7 | 5.5-9.1 | 10.0-13.7 |
| Without block bounds | 4.5-9.3 | 5.0-6.2 | 5.0-5.5 | 5.6-13.1 | 9.1-9.7 |
| Blocks of 32 bins | 1.2-1.6 | 3.0-4.2 | 4.4-5.1 | 4.8-7.6 | 9.3-15.8 |
| Interval arithmetic for single candidates too (d4b403e) | 1.8-3.4 | 3.0-5.6 | 4.5-6.8 | 8.6-8.9 | 15.3-20.5 |
| Chosen, with AVX2 | 2.2-2.8 | 3.3-3.9 | 5.0-7.4 | 9.8-15.6 | 18.2-20.0 |

The interval variant also had more address arithmetic in its prefix sums. The two changes were not timed separately.

Block bounds discard nothing once a bin has hundreds of rows: the box assumes that all of a block's positives come first,
which is far more than noise does. There, counting the rows costs much more than scoring anyway. They also make compacting
the sparse histograms of small nodes unnecessary, so that was not built.

The cutoff scan is scalar. Passing running sums to the objective, instead of summing the counts again, took `uplift` from
100 to 53 ns a bin and `volume` from 51 to 19 (one run each, together with an integer conservation check).

## Wrong guesses

- Operation counts predicted 1.2 ns a bin. They assumed 4 GHz and four vector operations a cycle. A cycle here takes 0.34 to
  0.43 ns.
- Block bounds discard little for `kl` (18 to 26 ns at 62,500 rows). Its children are bounded separately, so the bound loses
  the cancellation that the `euclidean` formula keeps.
- The first scan took its threshold from every valid lane. An empty category with the missing values on its side is valid, but
  is no candidate, and its gain discarded the winner. The property test's default seeds missed it, and others found it. The generator now
  empties 30% or 80% of the bins in two thirds of its nodes. 320,000 nodes then passed. With the float32 margins set to 0, the default
  seeds fail for all six criteria.

## Shared thresholds and sparse nodes

I had assumed that a tile's result may not depend on other tiles. Only the decision may not. The best of four features is a weak
threshold, so on realistic 2M x 1,000 most blocks were expanded. A worker's tiles now share each node's k + 1 best lower bounds.
Noise also splits off leaves of a few hundred rows, which cost 66,560 cells like any node. They now lose their empty bins first, and
their sibling keeps the parent's encoding with a list of removed rows.

Shares of that cached job's profile, with AVX2 on a busy Zen 5 machine:

| Change | Work | Before | After |
|---|---|---|---|
| Shared thresholds, with the next row | Expanding blocks and bounding candidates | 8.8% | 3.0% |
| Sparse nodes | Subtracting and encoding | 3.2% | 1.2% |

Together they took levels 3 to 5 from 75 to 59 ms on idle Zen 3 cores, against 0.3.0. Summing blocks in integers, with
shuffles within 128 bits, took that loop from 2.9% to 1.6% of the profile there.

## Next

Decoding and summing the blocks of a large node are now most of its cost. Retaining block sums, and decoding only the blocks that
survive, would save an estimated 4% of that job.
