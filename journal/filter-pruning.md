# Pruning by the filter

## Problem

A filter was applied to decoded cells, and every column of every row was then read and binned. One day of thirty read 1.31 GB by filter and
69 MB by path. The plan also gave each worker an equal range of all rows, so one worker would have had the whole day.

## Options

| Option | Result |
|---|---|
| Compare Parquet statistics with the operands | Not built. It is a second implementation of the filter's rules (NaN, truncated bounds, distrusted writers, `missing_values`, declared types, calendars, refusals), and beside the third option it saves only the filter's own columns |
| Prune while the inventory is built | Not built. An inventory is cited by jobs with other filters, and a bundle compares its row count |
| Skip the row groups in which no row passed | Kept. It needs no knowledge of values. Rows keep their numbers, so skipped cells are still binned as missing, and the plan is not balanced |
| Remove files from the dataset by their partition values | Kept. Plans, shards, steps and memory see only the remaining rows |

The last option runs the job's own `apply_condition` on one row for each distinct partition value, through a view of the dataset that performs
no I/O. So it has no rules of its own, and each worker derives the same files from the inventory. A value that cannot be compared is deferred, and keeps its files.

- A Hive file may store its directory's column with another value, which is refused. Only the footer shows that, so the inventory records
  `lacks_partition_columns`, and other files fall back to the row groups.
- Directories are typed by all files, including the pruned ones.
- If all rows would be pruned, none is, so that the refusal stays the same.
- In Iceberg the stored column precedes the partition value, which PyIceberg may round. Floats and decimals do not prune.

## Wrong guess

I assumed that no job uses a filtered row, because every read already ignored their invalid cells, and 64 seeded comparisons passed. An evaluation
looks for its customers among the filtered training rows, and a profile describes whole columns. Pruning would have silently disabled the first
check. Reading each sink found that, not a test. Those kinds do not prune (`uses_filtered_rows`). An evaluation could, if the policy's filter is not
disjoint from its own and `CellForms` counted only the sampled rows.

## Measurements

`python bench/pruning.py --rows-per-day 50000 --program BEFORE AFTER`: one day of 30, 50 features, 2 workers of 2 threads, three alternating
runs at a load average above 100 on 32 cores. MinIO is plain HTTP, which fetches each byte twice.

| Input | Storage | MB before | MB after | Seconds before | Seconds after |
|---|---|---|---|---|---|
| The day by its path | Disk | 26.1 | 26.1 | 0.40, 0.33, 0.17 | 0.26, 0.21, 0.24 |
| Hive directories | Disk | 301.2 | 26.1 | 0.73, 0.53, 0.55 | 0.22, 0.20, 0.24 |
| Delta table | Disk | 447.2 | 55.5 | 0.55, 0.81, 0.69 | 0.27, 0.24, 0.26 |
| Sorted row groups | Disk | 301.1 | 10.3 | 0.58, 0.75, 0.44 | 0.65, 0.49, 0.45 |
| The day by its path | MinIO | 66.5 | 66.5 | 0.51, 0.44, 0.42 | 0.43, 0.46, 0.70 |
| Hive directories | MinIO | 603.8 | 66.5 | 1.56, 1.69, 1.17 | 0.52, 0.57, 0.47 |
| Delta table | MinIO | 900.7 | 119.6 | 1.17, 1.19, 0.86 | 0.45, 0.42, 0.36 |
| Sorted row groups | MinIO | 602.5 | 21.9 | 0.73, 0.71, 0.79 | 0.61, 0.54, 0.60 |

Skipped row groups save bytes, but no measurable time on disk. A job on one day reads its 10 MB more than twice, as by its path, which is no effect of pruning: one worker reads 10.0 MB.
Two read each of their pages twice, because a freeze of few rows holds no values for binning, and each reads the part of a shared chunk that precedes its rows or shares their page.
