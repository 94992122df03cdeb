# Reduction radix, and spilling against recomputing

25 machines of 2 cores, 6.67M x 2,000 generated rows each. One run a row, in this order, on the same worker processes.
`--reduction-radix` selects the design.

| Radix | Seconds | Peers (median / max) | Median GB sent | Median CPU seconds |
|---|---|---|---|---|
| 32: flat at this size | 89.5 | 24 / 24 | 1.70 | 114 |
| 2: binary | 88.8 | 5 / 13 | 1.88 | 113 |
| 5: two dimensions | 92.6 | 8 / 8 | 1.82 | 116 |
| 32 again | 93.8 | 24 / 24 | 1.71 | 116 |

We expected the binary tree to be clearly slower. The times are within the noise: it sends only 10% more, because each
further stage carries half as many tiles. Radix 32 stays the default, because it sends the least and a tile at 600 workers
passes 2 mergers instead of 10, any of which can delay it. We did not compare radixes at 600 machines, where a flat tree
would need 599 peers for each worker.

## Spilling against recomputing

On 25 other machines of the same kind, the job with `spill_generated_bins` and 6.7 GiB of memory took 180 s, against 92 to
97 s when it regenerates. Four workers were evicted as stragglers during the root level. `bin-overflow.md` has the
one-machine comparison.

Bit packing against entropy coding was compared in a microbenchmark only, not on a cluster.
