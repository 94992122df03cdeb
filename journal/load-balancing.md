# Balancing rows by measured rate

**Problem.** On 25 virtual machines with 6.67M x 2,000 generated rows each and no balancing, the workers' task times
ranged from 48 to 113 s, with a median of 71 s. The job took 118.7 s. Speeds also drift, because hosts are shared.

Each figure is one cold run. Equal runs differ by about 5%, so only larger differences count.

## 25 machines

| Change, in order | Seconds | Epochs | Observation |
|---|---|---|---|
| No balancing | 118.7 | 1 | A fast worker idles half of the time |
| Rebalance at 1.15x the median over 2.4 s, with a threshold that rises each time (3705c88) | 127 | 6 | Worse than nothing. A worker that gave up rows lost its last shard's cached bins and looked slow again. Moved rows cost a 12 s fingerprint pass at the end |
| Rebalance whenever a worker has lost 1.5 s to the median, correct by load^0.8, and cache generated bins for the first shards only | 105.5 | 15 | Task times 83 to 92 s. The three were not measured apart |
| `--memory-limit` 2 GiB instead of 6.7 | 97.9 | 14 | A first touch of memory costs about 3 ns a byte on these machines: 19% of the first 45 s. That is more than the cache saves in one job |
| Fingerprint as the last tile of the root level, and interleaved tile groups (a78a656) | 91.6, 96.5, 96.7 | 13 to 15 | The final pass (5.5 s) is gone, but the root level grew by about as much. Level 5 fell from 22.1 to 20.3 s |

Wrong guesses: that one measurement at the start would do (it mostly measures page faults), and that a larger cache is
always faster.

## 600 machines

| Tolerated lag | Seconds | Epochs | Median task seconds |
|---|---|---|---|
| 1.5 s | 136.3 | 25 | 93.5 |
| 4 s, through `--failure-timeout 8s` | 111.5 | 8 | 76.6 |
| 4 s, as the default for 600 members (c14ac99) | 115.5, 123.0 | 8, 10 | 74.8, 85.5 |

Among 600 workers, one always lags by 1.5 s after 5 s. Each epoch discards a window of partial sums and splits ranges
further. The first run was also the first on those machines, which may account for part of its time.

## Stragglers

A window of fixed length was half normal when a worker had just become 10x slower, so the worker got fewer rows instead
of none. The measure is now the shortest run of recent tiles in which the lag accrued. One of 25 workers slowed 10x was
evicted in the level in which it slowed, and the job took 92.6 s.

## Next bottleneck

On 600 machines the median worker runs tasks for 65% to 69% of the job. One worker's profile showed 30% idle time, 50% in
our code, 15% in the kernel and 5% in libraries and the network tunnel.

1. Each level waits for its slowest worker: 3 to 5 s a level. Moving rows without discarding finished local partial sums
   would make an epoch cheap enough to do that more often.
2. Level 5 takes 3 to 6 s longer than even its slowest worker's tasks. It sends the most bytes, and we suspect waits for
   credit. We did not confirm that.
3. A shard that is trimmed during the root level recomputes its fingerprint sums, although they are a prefix of the old ones.
   It now copies them. The gain on a cluster was not timed by itself.

## 1,000 machines

One attempt ran no job. The MinIO program had been left out of the files copied to the machines, to shorten the copy, so
no worker could reach a store. That file list had not been rehearsed, and the start-up script did not check the store
before it waited for workers.
