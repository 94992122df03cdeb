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

## Policies, concurrent jobs and requests

Problem: under 0.2.0, depth 10 with 1,000 leaf cutoffs took 1,154 MiB of 512, depth 20 with 64 treatments 722 of 512,
concurrent 2,000-feature jobs 616 of 340, and eight 16 MiB requests 6,023 of 256. The run report hid part of this: its peak
is taken before the policy is built, and said 212 MiB for 885,000 cutoff results. Tests now read `VmHWM` after the last
response.

A job's state depends on its data, and is known only as it runs.

| Option | Verdict |
|---|---|
| Refuse on the worst case | Depth 20 with 64 treatments on 400,000 rows would need 7,013 MiB, and takes 381 |
| Let a running job wait until its state can grow | Two jobs that both grow can deadlock, also across workers |
| Admit on the worst case, capped at 3/4 of the cache, and refuse on the actual size (chosen) | A job with a large worst case runs beside small jobs only. Cached bins still use what it does not |

Peak MiB at the lowest tried limit that accepted the job, with limits a third apart and up to 4 threads. One run each.

| Job | Limit | Peak |
|---|---|---|
| Depth 8, 1,000 leaf cutoffs, 2 treatments | 543 | 283, and 306 on three workers |
| Depth 6, 500 leaf cutoffs, 64 treatments | 374 | 177 |
| Depth 20, 200,000 rows, 2 treatments | 188 | 99 |
| Depth 20, 100,000 rows, 64 treatments | 333 | 140 |
| `evaluate` and `apply` of a depth 14 policy | 411 and 226 | 114 and 128 |

Under 340 MiB, five concurrent 2,000-feature jobs peak at 191, and such jobs alternating with large policies at 304.

These changes were made with that design and not measured separately: a tile's split searchers, about 15 KiB each with 64
treatments, are closed in batches; the policy is encoded into one buffer; and under 4 GiB, malloc's mmap threshold, trim
threshold and arena count follow the limit.

A parsed JSON document can take 30 times its text, so a limit on the body's size either admits too much or refuses ordinary
policies. Counting its punctuation gives the size before parsing. 250 queued 2,000-feature jobs held about 100 MiB of parsed
records before admission, which led to the limit on the queue's memory. Its test found another fault: one queued task
for each shard of each open tile took a worker with 10^11 rows to 287 MiB of 256. Tasks now submit their successors.

A policy still takes about 7 times its text: 1,036 MiB for 126 MiB. The decision, two copies of its records and three of
the text exist at once.

## Manifests of concurrent submissions

Twelve 2,000-feature jobs were once seen at 409 MiB of 400, and their inputs were not recorded. Twelve jobs that freeze peaked at
184 to 323 in eight shapes, and twelve that cite one manifest at 184. Twelve concurrent submissions that cite different manifests
reached 487 and 591, before any job began: validation decoded each outside every budget. With a reservation for that, the first
case peaks at 312.
