# Cluster figures of releases 0.3.0 to 0.5.0

The manual had these until release 0.6.0. Unless a figure names its release, it is from 0.4.1.

Workers ran on virtual machines with 4 GiB for each core (AMD EPYC), one worker each, with mutual TLS and a MinIO store. The
machines shared hosts and disks, each one's speed changed by 2x within seconds, and their traffic passed through tunnels
that use the same cores. Each time is in seconds, from one run of `bench/cluster_jobs.py` on newly started workers.

Jobs cite a stored manifest. The model `loans` has large effects, and runs under `euclidean`. Runs of release 0.3.0 alternate
with this one's. Equal jobs gave equal digests in both, and under every fault. Machines have 2 cores unless stated.

## Worker-local Parquet

25 machines with an empty page cache. Rows without a replica cannot move, so the slowest machine sets the time.

| Files of each machine | `--memory-limit` | Leaves | Inventory and job | Release 0.3.0 |
|---|---|---|---|---|
| Realistic 2.7M x 2,000, default criterion | Default | 16 | 0.9 + **44.8** | 18.4 + 45.9 |
| `loans` 2.7M x 1,000 | 2 GiB | 64 | 0.7 + **20.2, 21.2, 29.1** | 12.6 + 25.0, 27.0 |
| Realistic 1.5M x 2,000, `euclidean`, level by level (release 0.4.0) | 1 GiB | 55 | 0.2 + 35.0, 36.1, 50.2 | 9.2 + 36.7, 37.2, 44.8 |

With 3M x 50 on S3, the next job read 20% of the input after 5 workers joined 20, and 4% after one of 30 files was replaced.

## Generated rows

2,000 features from `synthetic://`, so these times leave out reading files. Each machine has 6.67M rows: 4 billion on 600.

| | Realistic, default criterion | Realistic, `euclidean` | `loans` |
|---|---|---|---|
| **600 machines**, release 0.4.0 | **45.5, 47.6, 48.2** | **43.8** | **36.8** |
| Release 0.3.0 | 69.7, 70.3, 74.0 | | |
| Sample / guess / pass of the first run | 0.8 / 7.9 / 34.1 | 0.8 / 6.6 / 32.8 | 0.9 / 1.2 / 31.1 |
| Median GB sent / peak memory | 0.66 / 1.00 | 0.65 / 0.99 | 0.57 / 1.11 |
| Digest of the policy, with 64 leaves | `f22bfb14` | `19ed4aea` | `77f2a55e` |
| **25 machines** | 32.5, 32.6, 33.2 | | 30.4, 33.6, 33.9 |
| Release 0.3.0 | 44.9, 45.0, 45.4 | | 43.6, 43.9, 44.9 |
| Exact freezing of all rows, and in 0.3.0 | | | 31.6 and 34.9 |

`loans` on machines of one core, with 4M rows each. The workers' second job has other rows.

| | 25 machines | 1,000 machines | Efficiency |
|---|---|---|---|
| First job | 36.6, 41.1 | 56.0 (`77f2a55e`) | 69% |
| Second job | 32.6, 32.9 | 60.7 | 54% |

Those large jobs had 1 and 5 further epochs for slow members, on a build that marked them sooner. The second one's trace has
26 MB, and took 11 s to fetch.

## Faults

The realistic default job on 600 machines (release 0.4.0), and `loans` on 25. Fault-free runs differ by up to 4 s.

| Fault | Lost seconds | Beside the analysts below |
|---|---|---|
| 3 of 600 killed and 3 paused, while counting | 2 | |
| 60 of 600 restart in turn, 0.3 s apart | 7 | |
| 1 of 25 killed, while counting | 1 | 3 |
| 1 of 25 paused | 3 | 3 |
| 1 of 25 ten times slower | 1 | 5 |
| The same, from the start | 5 | |
| 1 of 25 limited to 20 Mbit/s | 9 | 13 |
| 21 of 25 start during the sample | 10 | |
| All 25 restart in turn, 1 s apart | 16, 20 | |

The paused machine raised the analysts' p95 for depth 3 to 4 s, and the slow link to 17 s.

## Concurrent jobs

20 analysts submit small jobs on generated rows to 25 machines, during the `loans` job. Each pauses for 10 s on average. A run has
30 to 39 small jobs of each kind, after one warm-up.

| Seconds | Small jobs cite manifests | Small jobs freeze |
|---|---|---|
| Cutoffs on 10M rows, p95 | 0.75, 0.75, 0.78 | 0.95, 0.98, 1.02 |
| Depth 3 on 10M x 50, p95 | 1.15, 1.42, 2.42 | 2.58, 2.76, 3.25 |
| The large job, which takes 31 to 33 alone | 34.3, 35.3, 37.3 | 38.6, 38.7, 41.7 |
