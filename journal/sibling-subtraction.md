# Sibling subtraction

An owner that keeps a parent's merged histogram needs only the smaller child from the workers. That saves work for each
row, but costs an encoding and a subtraction for each cell, and memory. Parents are kept encoded, in at most a quarter
of the cache for each level. If they do not fit, the tile reports no state and both children are counted.

CPU seconds, three runs each, on a machine that other processes shared (load 50 to 70 on 32 cores). The first two rows
did not alternate between the variants. All policy digests were equal.

| Job | Never retain | Retain nodes with at least 1 row in 4 cells | Retain all |
|---|---|---|---|
| 2M x 1,000, one worker, bins cached | 13.0 to 15.1 | 10.1 to 11.6 | |
| 2M x 500, 16 workers, bins cached | 19.9 to 23.6, 3,624 MiB sent | 12.8 to 13.1, 1,818 MiB sent | |
| 2M x 100, 2 treatments, depth 14, cold | 10.2 to 10.7, 490 MiB | 10.8 to 11.7, 517 MiB | 10.1 to 11.7, 590 MiB |

The guess was that subtraction would be clearly slower for small nodes, whose histograms are nearly empty. It is not:
the three variants of the deep tree are within noise. The threshold stays because it saves memory at no cost.
