# One machine: a36056b against release 0.2.0 (26346e0)

The two builds ran alternately on the same files, three times each, by the method of
[Performance](../docs/performance.md#method). `--other-program` of `bench/main_job.py` and `bench/shapes.py` makes such a
comparison. Inputs without a size are 4,194,304 x 100. Runs vary by about 10%, so overlapping ranges show no change.

Format 1 policies had equal digest prefixes (8 or 16 digits) in both builds. In the last two rows, only the leaf counts
were compared. The default criterion changed, so its rows compare different trees. Pairs are 0.2.0 / new.

| Input | Criterion | Mode | Leaves | 0.2.0, seconds | New, seconds | Ratio | Peak GiB |
|---|---|---|---|---|---|---|---|
| Realistic 2M x 1,000 | `euclidean` | Freezing | 23 | 1.75 (1.70 to 1.92) | 1.54 (1.37 to 1.60) | 0.88 | 3.26 / 2.95 |
| Realistic 2M x 1,000 | Default | Freezing | 64 / 2 | 1.80 (1.75 to 2.04) | 1.44 (1.18 to 1.44) | 0.80 | 3.27 / 2.92 |
| Realistic 2M x 1,000 | `euclidean` | Cached | 23 | 0.66 (0.59 to 0.67) | 0.44 (0.39 to 0.47) | 0.68 | |
| Realistic 2M x 1,000 | Default | Cached | 64 / 2 | 0.79 (0.72 to 0.82) | 0.30 (0.27 to 0.32) | 0.38 | |
| Mixed-type 2M x 1,000 | `euclidean` | Freezing | 23 | 2.31 (2.29 to 2.57) | 1.94 (1.69 to 2.03) | 0.84 | 3.28 / 3.09 |
| Mixed-type 2M x 1,000 | Default | Freezing | 64 / 2 | 2.56 (2.30 to 2.72) | 1.83 (1.70 to 1.90) | 0.72 | 3.28 / 3.10 |
| Mixed-type 2M x 1,000 | `euclidean` | Cached | 23 | 0.59 (0.56 to 0.66) | 0.44 (0.43 to 0.48) | 0.75 | |
| Mixed-type 2M x 1,000 | Default | Cached | 64 / 2 | 0.74 (0.71 to 0.81) | 0.33 (0.29 to 0.35) | 0.45 | |
| Realistic 2M x 500, 16 workers | `euclidean` | Cached | 44 | 0.77 (0.75 to 0.78) | 0.60 (0.60 to 0.62) | 0.78 | |
| Realistic 2M x 500, 16 workers | Default | Cached | 61 / 2 | 0.86 (0.83 to 0.88) | 0.28 (0.28 to 0.29) | 0.33 | |
| Realistic 100,000 x 50 | `euclidean` | Freezing | 27 | 0.129 (0.124 to 0.208) | 0.116 (0.111 to 0.124) | 0.90 | 0.08 / 0.08 |
| Realistic 100,000 x 50 | Default | Freezing | 56 / 1 | 0.122 (0.120 to 0.128) | 0.097 (0.091 to 0.099) | 0.80 | 0.08 / 0.08 |
| 58,168-row CSV, nine runs | Its job's | Freezing | 15 | 0.082 (0.075 to 0.103) | 0.080 (0.074 to 0.087) | 0.98 | 0.06 / 0.06 |
| Realistic, even | `euclidean` | Freezing | 43 | 1.00 (0.88 to 1.09) | 0.64 (0.62 to 0.67) | 0.64 | 1.29 / 1.18 |
| Realistic, even | Default | Freezing | 64 / 3 | 0.96 (0.92 to 0.99) | 0.56 (0.51 to 0.56) | 0.58 | 1.28 / 1.18 |
| Realistic, 90% of rows in one file | `euclidean` | Freezing | 43 | 0.93 (0.89 to 1.01) | 0.58 (0.56 to 0.65) | 0.62 | 1.29 / 1.17 |
| Realistic, 90% of rows in one file | Default | Freezing | 64 / 3 | 0.96 (0.94 to 0.96) | 0.51 (0.51 to 0.58) | 0.53 | 1.27 / 1.18 |
| Realistic, sorted by a score | `euclidean` | Freezing | 43 | 1.01 (0.91 to 1.05) | 0.62 (0.59 to 0.65) | 0.61 | 1.28 / 1.17 |
| Realistic, sorted by a score | Default | Freezing | 64 / 3 | 1.06 (1.01 to 1.06) | 0.55 (0.53 to 0.56) | 0.52 | 1.28 / 1.18 |
| Realistic, shuffled labels (pure noise) | `euclidean` | Freezing | 46 | 0.91 (0.82 to 0.94) | 0.60 (0.60 to 0.61) | 0.66 | 1.30 / 1.17 |
| Realistic, shuffled labels (pure noise) | Default | Freezing | 56 / 1 | 0.94 (0.90 to 1.00) | 0.54 (0.52 to 0.64) | 0.57 | 1.29 / 1.17 |
| NumPy, even | `euclidean` | Freezing | 64 | 0.98 (0.91 to 1.08) | 0.77 (0.73 to 0.89) | 0.79 | 1.34 / 1.19 |
| NumPy, sorted by treatment and label | `euclidean` | Freezing | 64 | 0.97 (0.85 to 1.02) | 0.69 (0.67 to 0.88) | 0.71 | 1.34 / 1.19 |
| NumPy, one value on 30% of every feature | `euclidean` | Freezing | 64 | 0.98 (0.98 to 1.04) | 0.69 (0.64 to 0.83) | 0.70 | 1.42 / 1.06 |
| NumPy, ordinary | `euclidean` | Manifest | 64 | 0.59 (0.55 to 0.66) | 0.55 (0.53 to 0.69) | 0.93 | 0.87 / 0.82 |
| NumPy, ordinary | Default | Manifest | 64 | 0.59 (0.58 to 0.72) | 0.58 (0.55 to 0.72) | 0.98 | 0.86 / 0.82 |
| All features equal | `euclidean` | Manifest | 43 | 0.72 (0.71 to 0.81) | 0.50 (0.49 to 0.61) | 0.69 | 0.98 / 0.85 |
| All features equal | Default | Manifest | 43 / 2 | 0.71 (0.69 to 0.76) | 0.41 (0.37 to 0.49) | 0.58 | 0.98 / 0.84 |
| Every gain 0 | `euclidean` | Manifest | 1 | 0.46 (0.39 to 0.47) | 0.37 (0.35 to 0.42) | 0.80 | 0.85 / 0.80 |
| Every gain 0 | Default | Manifest | 1 | 0.40 (0.36 to 0.40) | 0.37 (0.34 to 0.42) | 0.92 | 0.86 / 0.80 |
| Every gain 0 in 94 features | `euclidean` | Manifest | 64 | 0.54 (0.48 to 0.62) | 0.56 (0.52 to 0.68) | 1.04 | 0.87 / 0.79 |
| Every gain 0 in 94 features | Default | Manifest | 64 | 0.56 (0.47 to 0.58) | 0.56 (0.52 to 0.65) | 1.00 | 0.86 / 0.79 |
| 64 treatments | `euclidean` | Freezing | 64 | 1.24 (1.04 to 1.30) | 1.13 (1.00 to 1.18) | 0.91 | 1.31 / 1.27 |
| 64 treatments | `euclidean` | Manifest | 64 | 0.84 (0.76 to 0.93) | 0.98 (0.85 to 1.00) | 1.17 | |
| Depth 14 | `euclidean` | Freezing | 2,725 | 2.42 (2.41 to 2.47) | 2.16 (2.05 to 2.33) | 0.89 | 1.33 / 1.22 |
| Depth 14 | `euclidean` | Manifest | 2,725 | 2.06 (1.87 to 2.09) | 2.09 (1.89 to 2.47) | 1.01 | |
| float64 | `euclidean` | Freezing | 64 | 1.29 (1.17 to 1.31) | 0.85 (0.79 to 1.03) | 0.66 | 1.94 / 1.74 |
| float64 | `euclidean` | Manifest | 64 | 0.75 (0.64 to 0.76) | 0.58 (0.56 to 0.67) | 0.77 | |
| Categorical, 10 to 1,000 strings | `euclidean` | Freezing | 62 | 0.64 (0.55 to 0.64) | 0.49 (0.48 to 0.61) | 0.77 | 0.70 / 0.68 |
| Categorical, 10 to 1,000 strings | `euclidean` | Manifest | 62 | 0.48 (0.46 to 0.49) | 0.39 (0.37 to 0.44) | 0.81 | |
| 10,000 files | `euclidean` | Freezing | 64 | 1.58 (1.42 to 1.60) | 1.46 (1.35 to 1.60) | 0.92 | 1.32 / 1.20 |
| 10,000 files | `euclidean` | Manifest | 64 | 1.23 (1.12 to 1.36) | 1.25 (1.13 to 1.37) | 1.02 | |
| One CSV | `euclidean` | Freezing | 64 | 1.93 (1.70 to 2.16) | 1.50 (1.39 to 1.73) | 0.78 | 4.76 / 4.66 |
| One CSV | `euclidean` | Manifest | 64 | 1.33 (1.23 to 1.51) | 1.21 (1.17 to 1.46) | 0.91 | |
| 5,000 x 2,000 | `euclidean` | Freezing | 8 | 0.38 (0.38 to 0.46) | 0.37 (0.36 to 0.44) | 0.97 | 0.22 / 0.27 |
| 5,000 x 2,000 | `euclidean` | Manifest | 8 | 0.31 (0.31 to 0.34) | 0.33 (0.32 to 0.35) | 1.06 | |
| Realistic 40M x 6 | `euclidean` | Freezing | 57 | 0.86 (0.73 to 0.94) | 0.62 (0.58 to 0.69) | 0.72 | 2.11 / 1.47 |
| Realistic 40M x 6 | Default | Freezing | 64 / 7 | 0.81 (0.70 to 0.89) | 0.51 (0.49 to 0.58) | 0.63 | 2.08 / 1.41 |
| Realistic 2M x 200, `--memory-limit 256MiB` | `euclidean` | Freezing | 40 | 5.46 (5.03 to 5.85) | 3.27 (3.24 to 3.37) | 0.60 | 0.19 / 0.17 |
| Realistic 48M x 120, depth 1 (a) | `euclidean` | Manifest | 2 | 15.87 (15.22 to 19.57) | 13.43 (12.95 to 14.15) | 0.85 | 2.75 / 2.33 |
| Realistic 48M x 120, depth 1 (a) | Default | Manifest | 2 | 15.67 (15.58 to 19.65) | 13.43 (12.99 to 13.63) | 0.86 | 2.76 / 2.31 |
| Realistic 48M x 120, depth 6 (a) | `euclidean` | Manifest | 58 | 41.39 (40.24 to 44.95) | 34.40 (34.07 to 34.76) | 0.83 | 2.94 / 2.72 |
| Realistic 48M x 120, depth 6 (a) | Default | Manifest | 64 / 21 | 41.11 (40.37 to 44.82) | 34.79 (34.57 to 34.79) | 0.85 | 2.97 / 2.72 |
| Realistic 48M x 120, depth 1 (b) | `euclidean` | Manifest | 2 | 14.99 (14.26 to 15.28) | 14.34 (13.07 to 15.19) | 0.96 | 2.68 / 2.35 |
| Realistic 48M x 120, depth 6 (b) | `euclidean` | Manifest | 58 | 31.92 (31.75 to 33.83) | 36.86 (34.60 to 37.12) | 1.15 | 2.96 / 2.73 |
| Realistic 125,000 x 1,000, local (b) | `euclidean` | Manifest | 17 | 0.81 (0.78 to 0.83) | 0.99 (0.97 to 1.06) | 1.22 | |
| The same on S3 with 30 ms of latency (b) | `euclidean` | Manifest | 17 | 52.02 (51.67 to 52.05) | 1.37 (1.33 to 1.68) | 0.03 | |

Rows (a) and (b) ran on 2 cores, those of 48M rows with `--memory-limit 3GiB`. Rows (a) measured b53399a, with both criteria
running at once in both builds. Rows (b) measured c896a95 on another machine, with three times as much CPU load during the
new build's runs as during those of 0.2.0. The two series disagree at depth 6, so neither establishes a gain.

**Regressions.** With a stored manifest, 64 treatments take 1.17x the time. Freezing 5,000 x 2,000 takes 0.05 GiB more. The
local 125,000 x 1,000 job took 1.22x under unequal load, and was not measured again.

**Earlier regressions.** The same comparison at a4b642d found these, which a36056b no longer shows, apart from the first.

| Job | 0.2.0 | a4b642d |
|---|---|---|
| 64 treatments, stored manifest | 0.83 (0.81 to 0.84) | 1.14 (1.11 to 1.15) |
| Depth 14, stored manifest | 1.94 (1.91 to 2.03) | 2.56 (2.41 to 2.64) |
| 10,000 files, stored manifest | 1.16 (1.16 to 1.27) | 1.34 (1.26 to 1.45) |
| Every gain 0 in 94 features, default criterion | 0.52 (0.50 to 0.55) | 0.68 (0.58 to 0.68) |
| 58,168-row CSV | 0.09 (0.08 to 0.11) | 0.11 (0.10 to 0.12) |
| Peak GiB with freezing: float32, float64, CSV | 1.3, 1.9, 4.8 | 1.7, 3.0, 5.9 |
