# 1,000 workers and 40 billion rows on one machine

All figures are single runs on a shared 32-core machine with 126 GiB, while builds and tests used the same cores. Counts
and digests are reliable; the times are not benchmarks.

## Lease listings overloaded the store

```sh
taskset -c 28-31 minio server --address 127.0.0.1:19731 data &
cluster=$(taskset -c 0-27 exactsplit cluster up --workers 1000 --directory cluster --store s3://bucket/a --memory-limit 256MiB)
```

200 workers had started without trouble, and the idle request rate was independent of the cluster's size, so we expected
1,000 to work. But that rate depends on each worker knowing the size, which it learned by listing every lease one second
after starting: quadratic work. The listings timed out and were retried at once, so workers kept renewing too often.
The store had not recovered after 10 minutes, and `cluster status` never returned. A second start failed in the same way.

| Requests, from MinIO's counters | Before: mean of 10 minutes | After: 4 to 11 s after `cluster up` |
|---|---|---|
| Listings a second (leases and unfinished jobs) | 99 | 11 |
| Puts a second | 356 | 110 |
| Deletions a second (a lease's key changes with its interval) | 161 | 20 |
| MinIO cores | 2.2 | 0.6 |
| Workers in `cluster status` | No response | 1,000 in each of 5 calls |

Three changes were made together, and not measured separately:

- An idle worker lists only the leases whose incarnation shares its first hexadecimal digit. From 6 or more it estimates
  the pool's size and its own rank; with fewer it lists all. Plans still use complete listings.
- After a failed idle listing, a worker waits in proportion to that listing's duration.
- The job scanner no longer lists leases to find its rank. Its interval was capped at 120 s, which would have made 880
  workers scan in the same second; the cap is gone.

A stored size hint was rejected without being built: workers that start together would all find it absent.

A worker that samples while the cluster is still starting underestimates it until its next sample: 45 s after the start,
estimates ranged from 81 to 1,233, with a median of 801. Start-up work is still quadratic, at a sixteenth of the cost.

## 20 million rows x 200 features

```sh
exactsplit generate --rows 20000000 --features 200 --job-only --output loans
exactsplit run loans/job.json --cluster "$cluster" --workers 1000 --report report.json
exactsplit run loans/job.json --workers 1000 --report report.json
```

Every run had all requested members and one epoch, at load averages of up to 1,000. All gave one worker's policy, digest
`3853a4a29549fe33`. Each worker had one thread and 256 MiB. Pairs are the median and the maximum over workers.

| | 100, MinIO | 1,000, MinIO | 1,000, MinIO, cited manifest | 1,000, temporary workers |
|---|---|---|---|---|
| Seconds (of which freezing) | 13.8 (7.0) | 41.1 (29.7) | 15.7 | 36.8 (25.3) |
| Peers | 18 / 18 | 62 / 131 | 62 / 131 | 62 / 131 |
| Peak connections | 74 / 234 | 194 / 2,066 | 190 / 2,062 | Not measured |
| Messages sent | 6,559 / 7,317 | 2,838 / 3,842 | 1,277 / 2,307 | 2,776 / 3,520 |
| MB sent | 86 / 101 | 28 / 47 | 19 / 23 | 28 / 47 |
| Peak memory, MB | 132 / 144 | 92 / 157 | 72 / 134 | 70 / 104 |
| Store requests a second, whole cluster | 78 | 110 | 166 | Not measured |
| GET requests, whole job | 51 | 133 | 78 | Not measured |

One quantity grows linearly: the worker that proposes a plan polls every member, and then holds about two connections
for each.

## Killing the only worker of `run`

The replacement worker had a new address, so it waited 8 s for its predecessor's lease to expire before it adopted the
job. It now starts at the same address, which makes that lease obsolete at once. On 4 million rows x 6 features (0.9 s
without a fault), with SIGKILL as soon as the first plan exists:

| Replacement | Seconds, three concurrent runs |
|---|---|
| New address | 10.5, 10.4, 11.4 |
| Same address | 3.3, 3.4, 3.4 |

Most of the remaining delay is the two scans, one second apart, in which a job must appear before it is adopted.

## 40 billion rows x 3 features

The job is from `generate --rows 40000000000 --features 3 --treatments 2 --job-only`, with depth 1, no cutoffs, and an
imported manifest that has one edge for each feature. The right leaf's counts are therefore single histogram counters.

| Options of `run` | Seconds | CPU seconds | Peak memory of a worker | Epochs |
|---|---|---|---|---|
| `--workers 1 --threads 12 --memory-limit 6GiB` | 591 | 3,159 | 5.5 GB | 1 |
| `--workers 24 --threads 1 --memory-limit 512MiB --failure-timeout 1s` | 146 | 122 a worker (median) | 431 MB | 1 |

Both gave digest `9bdf55efa18535de`. The root's counts sum to exactly 40,000,000,000, and one counter of the right leaf is
13,419,521,181, or 3.1 x 2^32. The single worker obtained only about 5 cores on the busy machine. We had guessed 25 ns
a row; it cost 79.

A first attempt on 12 workers lost 6 healthy ones. The stall timeout (20 failure timeouts) restarted only when a tile
was finished, and here a step is one tile of billions of rows. It now restarts after any shard's task. In the run on 24
workers, tiles took up to 65 s against a stall timeout of 25 s, and nobody was evicted.

Still open: `status` also reports progress by tiles, so it stayed at 1% for a whole level. A tile that outlasts the
client's `--timeout` (10 minutes) would be reported as a lack of progress.
