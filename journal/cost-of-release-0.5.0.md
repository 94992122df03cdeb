# What the fixes of release 0.5.0 cost

Release 0.4.1 (c9b95c4) against 8a1cc5a, alternately, on 16 of the 32 vCPUs of an otherwise idle virtual machine (AMD EPYC). The input is from
`exactsplit generate`, in memory. Times are the seconds of the whole command: the median and range of five runs. All four policies were equal.

| Command | Input | 0.4.1 | 0.5.0 | Ratio |
|---|---|---|---|---|
| `run`, the main job with `euclidean` | Realistic 2M x 1,000 in 16 Parquet files | 1.48 (1.33 to 1.55) | 1.56 (1.51 to 1.62) | 1.06 |
| `run` | Realistic 2M x 100 in one CSV file | 0.85 (0.81 to 0.87) | 0.94 (0.88 to 0.99) | 1.11 |
| `run` | 58,000 x 20 in one CSV file | 0.14 (0.12 to 0.16) | 0.15 (0.13 to 0.15) | Within the noise |
| `run` | 4M x 20 in 10,000 Parquet files | 0.88 (0.80 to 0.96) | 1.02 (0.95 to 1.04) | 1.16 |
| `evaluate` | The main job's | 2.57 (2.41 to 2.58) | 3.94 (3.91 to 4.22) | 1.54 |
| `apply` | The main job's | 0.25 (0.24 to 0.29) | 0.23 (0.22 to 0.24) | 0.92 |

The costs were not attributed to single fixes. No cluster, and no job on S3 or `local://`, was timed.

A second series, of 86d9f7f, used the default criterion. Its policies were equal too.

| Command | Input | 0.4.1 | 0.5.0 | Ratio |
|---|---|---|---|---|
| `run` | The main job's | 1.54 (1.45 to 1.59) | 1.56 (1.51 to 1.60) | Within the noise |
| `run --workers 8` | The main job's | 2.59 (2.49 to 2.64) | 2.61 (2.55 to 2.81) | Within the noise |
| `run` | The large CSV file | 0.91 (0.86 to 0.95) | 0.93 (0.88 to 0.97) | Within the noise |
| `run` | The 10,000 files | 0.89 (0.87 to 0.90) | 1.00 (0.95 to 1.06) | 1.13 |
| `evaluate` | The main job's | 2.49 (2.35 to 2.56) | 4.11 (3.82 to 4.15) | 1.65 |

A third series, of 320064b9, used the default criterion too. Its policies were equal.

| Command | Input | 0.4.1 | 0.5.0 | Ratio |
|---|---|---|---|---|
| `run` | The main job's | 1.45 (1.24 to 1.51) | 1.44 (1.31 to 1.52) | Within the noise |
| `run` | The large CSV file | 0.86 (0.77 to 0.88) | 0.85 (0.79 to 0.90) | Within the noise |
| `run` | The 10,000 files | 0.84 (0.79 to 0.85) | 0.89 (0.84 to 0.94) | 1.07 |
| `evaluate` | The main job's | 2.35 (2.22 to 2.37) | 3.79 (3.71 to 4.28) | 1.61 |
