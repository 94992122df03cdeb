# Single-machine figures before the final 0.6.0

The manual gives only figures of the current release. These are the ones that it gave before: from release 0.4.1 unless they name another. "0.6.0" means
builds before the final one (25b4df35 in the first table of "Against release 0.5.0"). The sections "Other shapes" (suites `settings` and `formats`), "Many rows and little memory"
and "S3" were not measured again, nor were mixed-type files and 16 processes against LightGBM.

## Method

Single-machine figures are from 16 of the 32 vCPUs of otherwise idle virtual machines on shared hosts (AMD EPYC, Zen 3).
Input is 16 Parquet files in memory (tmpfs), and the store is on disk. Times are the seconds of the whole `exactsplit run`
command: the median and range of three to five runs. They can differ by 25% between series. Memory is the peak of the largest
process.

Unless a figure names its release, it is from 0.4.1. In three series, the checks of 0.5.0 added at most 6% to the main job on realistic 2M x 1,000, 11% on one CSV file
and 16% on 10,000 files (`journal/cost-of-release-0.5.0.md`). Clusters were not timed again.

After `make build`, run a script as follows. It generates its input, and fails if a policy's digest differs from that of a
run on another number of workers.

```sh
taskset -c 0-15 .env/bin/python bench/peers.py --data-directory /dev/shm/bench --xgboost-repeats 0
```

## LightGBM

That command, and the same with `--source mixed --comparison threads`. "From Parquet" includes exact freezing. "Bins in
memory" is the second job of a new cluster.

| Input | Program | Leaves | From Parquet | Speedup | Peak GiB | Bins in memory | Speedup |
|---|---|---|---|---|---|---|---|
| Realistic 2M x 1,000 | `euclidean` | 23 | 1.36 (1.33 to 1.50) | **14.2x** | 2.98 | 0.37 (0.37 to 0.42) | **4.2x** |
| | Default criterion | 2 | 1.27 (1.26 to 1.48) | 15.2x | 2.93 | 0.27 (0.26 to 0.30) | 5.8x |
| | LightGBM 4.7 | 62 | 19.3 (18.7 to 20.0) | | 15.5 | 1.56 (1.45 to 1.76) | |
| Mixed-type 2M x 1,000 | `euclidean` | 23 | 1.70 (1.54 to 1.74) | **10.9x** | 3.06 | 0.35 (0.35 to 0.36) | **3.3x** |
| | Default criterion | 2 | 1.58 (1.48 to 1.58) | 11.8x | 3.10 | 0.23 (0.22 to 0.26) | 5.1x |
| | LightGBM 4.7 | 63 | 18.6 (18.0 to 19.0) | | 21.9 | 1.17 (1.12 to 1.54) | |
| Realistic 2M x 500, 16 one-thread processes | `euclidean` | 44 | 1.89 (1.85 to 1.93) | 7.5x | 0.45 | 0.54 (0.53 to 0.54) | **7.1x** |
| | Default criterion | 2 | 1.63 (1.61 to 1.66) | 8.7x | 0.45 | 0.26 (0.25 to 0.26) | 14.8x |
| | LightGBM 4.7, data-parallel | 64 | 14.3 (13.4 to 20.7) | | 2.42 | 3.85 (3.59 to 4.08) | |

LightGBM grows one depth-6 tree on approximate edges, without treatments or cutoffs, with Arrow input and `force_col_wise`.
It uses quantized gradients, except in the data-parallel learner, which fails with them. Without them it was at most 2% faster. With bins in
memory, each run counts the fastest of three trees, which varies from 1.0 to 1.8 s between series.

## Against release 0.5.0

Three alternating runs on realistic files under `euclidean`, with equal digests, through `bench/job_runner.py`. The first four rows have
12M x 600, 8 workers x 2 threads at `--memory-limit 1GiB`, and a stored manifest. No run reuses histograms.

| Work | Leaves | 0.6.0 | 0.5.0 |
|---|---|---|---|
| First search, Snappy | 51 | **6.7, 7.0, 6.9** | 13.5, 10.5, 11.0 |
| First search, zstd with small row groups | 43 | 11.2, 13.6, 11.9 | 13.4, 14.3, 13.7 |
| `prepare` on new workers, to 1.35 bytes a cell | | 4.0, 3.9, 3.9 | |
| A later search with a new filter, prepared in 0.6.0 | 50 | **2.3, 4.8, 2.6** | 8.8, 11.7, 9.9 |
| 2M x 1,000 in one process, with freezing, nine runs | 23 | 1.51 (1.28 to 1.74) | 1.42 (1.35 to 1.51) |
| The same, with bins in memory | 23 | 0.48, 0.53, 0.50 | 0.38, 0.39, 0.43 |

The Snappy search decodes its input again instead of spilling bins, for 1.45 times the CPU time. Files outside the page cache may gain less.

### Many searches

On those 8 workers and rows:

| Work | Script in `bench/` | Seconds | Compared with |
|---|---|---|---|
| Another payoff | `histogram_reuse.py` | 0.29 to 0.34 | 2.5 without reuse |
| An edited split | `histogram_reuse.py` | 0.77 to 0.83 | 1.5 without reuse |
| 8 variants at once | `shared_scans.py` | 14.9, 14.1, 12.8 | 133 and 135 in 0.5.0 |
| A first evaluation | `evaluation_cost.py` | 4.6 to 5.3 | 2.9 for a prepared search |
| A high priority behind 20 searches | `scheduling.py` | 4.5 to 4.9 | 5.1 to 5.9 alone |

`bench/working_day.py` has 20 analysts on three tables of up to 3M x 600, beside a nightly job, while a worker is killed. One run each:

| | Searches an hour | p50, seconds | p99, seconds |
|---|---|---|---|
| 0.6.0 | 6,175 | 5.9 | 12.6 |
| 0.5.0 | 1,149 | 51.9 | 89.0 |

## Other shapes

`bench/shapes.py --suite NAME --mode MODE`, on 4,194,304 x 100 values that pyarrow wrote with its defaults, unless a size is
given. The mode `freeze` starts from the files alone, and `manifest` cites a stored one. The suites `settings`, `ties` and
`formats` have seven float32 distributions and large effects. The criterion is `euclidean`, except for the small CSV.
The last two suites ran on release 0.4.0.

| Suite and mode | Job | Leaves | Seconds | Peak GiB |
|---|---|---|---|---|
| `small-csv`, `freeze` | A 58,168-row CSV, 21 runs | 15 | 0.09 (0.08 to 0.11) | 0.07 |
| `realistic`, `freeze` | Even files | 43 | 0.57 (0.54 to 0.60) | 1.18 |
| | 90% of rows in one file | 43 | 0.55 (0.53 to 0.55) | 1.18 |
| | Sorted by a score | 43 | 0.54 (0.54 to 0.56) | 1.18 |
| | Shuffled labels (pure noise) | 46 | 0.57 (0.55 to 0.58) | 1.18 |
| `settings`, `manifest` | 8 treatments | 64 | 0.54 (0.50 to 0.59) | 0.85 |
| | 64 treatments | 64 | 0.83 (0.71 to 0.94) | 1.39 |
| | Depth 14 | 2,725 | 2.02 (1.77 to 2.16) | 1.11 |
| `ties`, `manifest` | All features equal | 43 | 0.46 (0.42 to 0.48) | 0.85 |
| | Every gain 0 in 94 features | 64 | 0.50 (0.46 to 0.51) | 0.79 |
| `formats`, `freeze` | float32 | 64 | 0.67 (0.66 to 0.70) | 1.21 |
| | float64 | 64 | 0.82 (0.80 to 0.86) | 1.76 |
| | Categorical, 10 to 1,000 strings | 62 | 0.49 (0.47 to 0.53) | 0.67 |
| | 10,000 files | 64 | 1.49 (1.49 to 1.57) | 1.21 |
| | One CSV | 64 | 1.64 (1.39 to 1.65) | 4.66 |
| | 5,000 x 2,000 | 8 | 0.32 (0.32 to 0.35) | 0.27 |

`bench/amounts.py` times [amounts and weights](../docs/amounts.md) against a label, and `bench/regret.py` measures their policies against known true values.
`bench/interval_coverage.py` does so for the intervals of `evaluate`.
`bench/budget_gap.py` compares [budgets](../docs/budgets.md) with the optimum.

## Many rows and little memory

`bench/main_job.py`, on realistic files. The first two cases ran on release 0.4.0. The last has 2 cores, and its bins spill to disk.

| Options | Criterion | Leaves | Seconds | Peak GiB |
|---|---|---|---|---|
| `--rows 40000000 --features 6 --mode freeze` | `euclidean` | 57 | 0.60 (0.58 to 0.64) | 1.44 |
| | Default | 7 | 0.50 (0.49 to 0.52) | 1.50 |
| `--features 200 --memory-limit 256MiB --mode freeze` | `euclidean` | 40 | 2.60 (2.60 to 2.84) | 0.17 |
| `--rows 48000000 --features 120 --memory-limit 3GiB --mode manifest` | `euclidean` | 58 | 24.0 (21.9 to 24.9) | 2.76 |

## S3

```sh
taskset -c 0,1 python bench/s3_input.py --data-directory /dev/shm/bench --server-cores 2-7 --criterion default
```

Run it with `.env/bin` on `PATH`. The input is realistic 1M x 1,000 in 24 row groups (4.4 GiB), with a stored manifest. MinIO
serves it over HTTP, behind a proxy that delays each request by 30 ms. In three series of release 0.5.0, the default job's medians were 5.47 to
6.43 s, which is 2.3 to 2.6 times the time from local files.

Over HTTP, a job fetches everything twice. Limited to 5 or 12 requests a second (`--rates`), it fetches 17 MiB a GET, and 23% or 17% of its
attempts are rejected. Over HTTPS (`bench/s3_tls.py`), 1.05 GB cost one worker 1.1 CPU seconds more than local files, and 1.7 in release 0.5.0.
On 120 files of 20,000 rows (`bench/s3_ranges.py`), two workers of 512 MiB send 736 requests, and 2,300 in release 0.5.0.

`bench/many_files.py` times many small files. On a busy machine, 200,000 take two workers 19 s and 0.39 GiB each, and 1,000,000 take 99 s and 1.7 GiB. The footers
of 4,000 files of 2,004 columns are read 1.03 times, and twice in release 0.5.0.

## Replaced workers and a slow store

Three runs on an otherwise idle machine of 32 vCPUs. The job has depth 6 on 12M x 600, on 8 workers x 2 threads. Ratios are to the same job without faults.
All finished runs gave one digest.

| Killed and replaced | Time |
|---|---|
| All, at 85% of the first pass | 1.44x, 1.07x, 1.16x |
| One, 5 times in a pass's duration | 3.38x, 3.18x, 3.55x |
| One, 15 times | 3.87x, 4.97x, timeout |

Each later level must rebuild the blocks of the lost workers. With 200 ms for each store request, a small job takes 2.85 s, and 10.0 s in 0.5.0.

```sh
.env/bin/python bench/churn.py --data-directory /tmp/churn --input files --size local --threads 2 --signal kill \
  --scenario replace_all replace_5 replace_15
.env/bin/python bench/store_latency.py --repeats 1
```
