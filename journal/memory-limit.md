# Holding the memory limit with large histograms

Problem: a job with 64 treatments and 65,535 bins was seen at 94 MiB under a limit of 64 MiB. The first guess, and the
manual, said that only limits under 128 MiB were affected. That was wrong. Each thread that scores a tile holds one dense
histogram of up to 64 MiB, against an allowance of 8 MiB, and a higher limit starts more threads.

Peak resident MiB for 4M x 20, 64 treatments, 65,535 bins, depth 3, up to 16 threads. One run each.

| Design | Lowest limit that ran | 512 MiB | 1,024 MiB |
|---|---|---|---|
| Before | 170 at 64; 449 at 256 | 865 | 1,060 |
| Histograms are charged when allocated, take at most a quarter of the cache, and a job that cannot fit one is refused | 314 at 265 | 429 | 711 |
| One histogram is reserved for the whole job, and further ones wait for a reservation | 242 at 243 | 458 | 713 |
| That reservation is doubled, for the tile's encoded partial sums (chosen) | 293 at 385 | 398 | 676 |

The second row probably failed because shard state had filled the cache before the first histogram was charged, and the
cache does not evict a running job's objects.

Allocator settings were no fix. With the second design and 283 MiB, the peak of 316 became 290 with one malloc arena, and
278 with an mmap threshold of 256 KiB, which took 10.6 s instead of 7.3.

An idle worker has 41 MiB resident, 35 of them library code, so the share of the process is now at least 45 MiB instead of
40. Bin edges were charged only up to a quarter of the cache, and not during freezing. They are now charged in full. A
first estimate of 32 bytes an edge asked for 572 MiB for 2,000 features that peaked at 251. With 16, it is 336 against 204.

The refusal comes as soon as the frozen columns show that the job cannot fit. It assumes the most edges for the remaining
columns, so the limit that it names suffices, but a lower one may too.

Two terms of the estimate refused jobs that fit. Both examples have 3 features and 65,535 bins.

| Job | Limit that the refusal named | Correction | Peak MiB afterwards |
|---|---|---|---|
| 2M rows, 9 distinct values | 161 MiB | The search state is charged only once a column needs a second round | 51 at 64 |
| 100,000 rows, 64 treatments | 348 MiB | Encoded partial sums have at most one count for each row | 107 at 256 |

The first correction delays a refusal by one round. With 2M distinct values, that round peaked at 68 MiB under a limit of
64, and 81 under 80. After the second, 4M x 10 with 64 treatments peaks at 201 under 285.
