# Each stage against its limit

Figures of release 0.3.0 (ce6b207), on Zen 3.

Nanoseconds an item on one core with AVX2, from `build/release/bin/*_benchmark --benchmark_min_time=0.25s` after
`make build-all`. Each program computes the limit from the clock rate and the memory bandwidth that it measures.

| Stage | Item | Nanoseconds | Limit | Distance | Limit's basis |
|---|---|---|---|---|---|
| Decode Parquet, no nulls | cell | 0.48 (0.47 to 0.48) | 0.33 | 1.4x | Memory |
| The same, 5% nulls | cell | 0.89 (0.89 to 0.92) | 0.32 | 2.8x | Memory |
| The same, pyarrow's defaults in files of 125,000 rows | cell | 1.98 (1.94 to 2.03) | 0.48 | 4.1x | Memory |
| Decode CSV | cell | 18.9 (18.6 to 19.4) | 0.73 | 26x | Memory |
| Freeze, one shard | cell | 2.72 (2.66 to 2.84) | 0.62 | 4.4x | Two passes of one store a cycle |
| Freeze, 16 shards of 62,500 rows | cell | 9.9 (9.8 to 10.1) | 0.62 | 16x | The same |
| Bin | cell | 0.76 (0.76 to 0.79) | 0.15 | 5.1x | Two lookups a cycle |
| Bin, 100 narrow clusters of values | cell | 3.39 (3.35 to 3.51) | 0.15 | 23x | The same |
| Pack | cell | 0.17 (0.15 to 0.18) | 0.13 | 1.3x | Memory |
| Fingerprint | cell | 0.33 (0.32 to 0.33) | 0.22 | 1.5x | Memory |
| Count level 0 | counted cell | 0.83 (0.79 to 0.83) | 0.31 | 2.7x | One increment a cycle |
| Count 32 guessed leaves | counted cell | 1.41 (1.40 to 1.46) | 0.31 | 4.5x | The same |
| Count level 1 | counted cell | 1.43 (1.34 to 1.51) | 0.34 | 4.2x | Memory |
| Count level 3 | counted cell | 1.58 (1.52 to 1.58) | 0.34 | 4.6x | Memory |
| Count level 5 | counted cell | 1.90 (1.88 to 2.07) | 0.34 | 5.6x | Memory |
| Encode | counter | 0.17 (0.16 to 0.17) | 0.019 | 8.7x | 64 bytes a cycle |
| Merge | counter of one input | 0.10 (0.10 to 0.10) | 0.019 | 5.3x | The same |
| Score `euclidean`, 2M rows | bin | 13.2 (13.0 to 13.5) | 0.31 | 43x | 64 bytes a cycle from L2 |
| Score `auto`, 2M rows | bin | 15.7 (15.7 to 15.7) | 0.31 | 51x | The same |
| Score `kl`, 2M rows | bin | 44.9 (44.9 to 46.0) | 0.31 | 145x | The same |
