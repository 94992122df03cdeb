# Count encoding

**Problem.** Dense 64-bit tables would cost each worker of the nightly job 66 GB of traffic, and the network costs 7 to 11
core-seconds a GB: 0.9 to 1.4 ns for each bit of a cell. Mean counts range from over 100 to far below 1.

## Design

Each (class, node) segment is encoded alone (`src/histogram/segment_encoding.h`). Up to about one row for 8 cells, it is the
unsorted list of its rows' bins. That needs no counting, and lists merge by concatenation, so cost follows rows. Otherwise
blocks of 512 cells are bit-packed relative to their minimum. A frequent bin widens only its own block. Accumulators have 64
bits only for a segment with 2^32 rows or more.

## Bit packing against entropy coding

Poisson counts, 16 classes x 4,097 bins, AVX-512, on a loaded Zen 5 machine. Times are nanoseconds a cell, the lower mean of
two runs. The entropy coder is zstd's Huffman stage over one byte a count (`huffman_round_trip` in `histogram_benchmark`).
Its time excludes narrowing, widening, accumulation and an escape for counts above 255, so it is a lower bound.

| Mean count | Entropy, bits | Our bits | Encode | Decode | Merge, each of 16 inputs | Huffman bits | Huffman round trip |
|---|---|---|---|---|---|---|---|
| 0.01 | 0.08 | 0.16 | 0.16 | 0.05 | 0.009 | 1.01 | 1.57 |
| 0.1 | 0.48 | 1.59 | 0.22 | 0.10 | 0.050 | 1.10 | 1.79 |
| 0.5 | 1.33 | 2.56 | 0.11 | 0.09 | 0.050 | 1.50 | 1.52 |
| 4 | 3.04 | 4.10 | 0.09 | 0.08 | 0.045 | 3.10 | 1.32 |
| 20 | 4.25 | 5.16 | 0.10 | 0.10 | 0.062 | 4.30 | 1.36 |
| 150 | 5.69 | 7.03 | 0.12 | 0.10 | 0.063 | 5.74 | 1.56 |

At the nightly job's densities (0.5 to 150), Huffman coding saves 0.9 to 1.3 bits, worth 0.8 to 1.8 ns of network time, and
costs at least 1.15 to 1.35 ns more. That is a tie for bytes that cross the network, and a loss for the partial sums of a
worker's own shards and on one machine. We chose bit packing. The comparison uses the probed network cost: it was not run
on a cluster.

Merging meets the goal of 0.05 ns a cell at low counts (the limit is 0.021, one 64-byte vector a cycle). Encoding and decoding a
whole view miss it by 2x: the view exceeds the L1 cache, and encoding reads it for the total and the block ranges before
packing. Counting skips the total. Not tried: patched exceptions, which would recover part of the extra bit.

## Rice codes for merged counts

A [guessed pass](speculation.md) sends all bins of 32 nodes, twice the bytes of screening. Merged counts therefore use a Rice
code whose unary parts are stored by planes, so that SIMD compression and expansion code 16 counts at a time. It stays within
0.45 bits of the entropy, where bit packing exceeds it by about 1.1. Partial sums that stay on a worker remain bit-packed.

`loans` on 25 two-core machines, 6.67M x 2,000 each, one cold run each:

| Code | Median GB sent | Seconds | Process CPU seconds |
|---|---|---|---|
| Bit packing (as in 0654126) | 1.51 | 42.1 | 48.8 |
| Rice | 1.13 | 42.2 | 50.1 |

I expected to save 3 s, and saved none: coding takes 6% of a machine, which is what the smaller traffic frees. The Rice code
stays because it sends a quarter less at equal time. On a network that costs less CPU time, bit packing would win.
