# Balancing rows by measured rate

This is the design of release 0.2.0 (26346e0). [Task stealing](task-stealing.md) replaced it.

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

## Chasing noise

We recorded the speed of a fixed loop on 25 one-core machines, each second for 100 s. Each machine alternates between two
speeds 2x apart, every few seconds, probably with its core's other hardware thread. A model of the job replayed shifted
copies of those traces, and made each level and each epoch a barrier. These are modelled seconds for 25 / 600 machines.
Perfect balance would give 47.

| Policy | The traces | With lasting differences of ±30% | With 5% of machines at half speed |
|---|---|---|---|
| No balancing | 66 / 75 | 76 / 91 | 98 / 125 |
| Whenever one lags, by load^0.8 (0.1.0) | 68 / 83 | 69 / 84 | 73 / 87 |
| The same by load^0.5 | 67 / 80 | 66 / 82 | 71 / 85 |
| Only take rows from the slow | 67 / 83 | 66 / 86 | 70 / 88 |
| After the first time only for an outlier, with falling exponents (eb4af33) | 66 / 77 | 66 / 80 | 70 / 83 |

Limiting a member's share to 1.05x to 1.2x gained nothing. The surprise was that balancing loses to none on these traces:
a machine that was fast gets more rows and then turns slow. On 600 real machines the chosen policy took 3 or 4 epochs
instead of 8 to 10. Its gain in time was not measured apart from screening.

## What it could not do

On 600 machines the median worker's tasks take 47 to 48 s, against 45 to 46 s on 25. The loss of efficiency is waiting:
each level ends within 0.7 s of its slowest worker's tasks, which take 1.15x to 1.7x the median's. No division of rows
can follow speeds that change within a level. That needs idle workers to take single tasks from slow ones. We did not
build it: a thief must first read and bin the rows, which only generated input makes cheap.

## 1,000 machines

One attempt ran no job. The MinIO program had been left out of the files copied to the machines, to shorten the copy, so
no worker could reach a store. That file list had not been rehearsed, and the start-up script did not check the store
before it waited for workers.

The next attempt gave the digest of the 600-machine runs. Its first job spent 27 s before counting: 11 s until the first plan,
and 15 s until a failed connection or task led to a second. The second job on the same workers spent 0.7 s. That
network delays the first packets between many machines by seconds, and the one-core proposer makes 2,000 TLS handshakes.
We did not separate the two causes. [Polling through relays](stragglers.md#a-cold-start-of-1000-workers) removes the second.
