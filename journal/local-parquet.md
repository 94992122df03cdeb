# Cold worker-local Parquet

**Problem.** The target is 15 core-ns a cell. 25 machines of 2 cores each held 1.5M x 2,000 rows (12 GB), with a 2 GiB
memory limit against 4 GB of packed bins, and an empty page cache. The job took 34 core-ns a cell.

| Reads | Seconds | Root level: median / slowest worker | Median CPU seconds | One worker's profile in the root level |
|---|---|---|---|---|
| Through the page cache (two runs) | 50.8, 52.0 | 20.3 / 24.3 | 45.3 | 35% to 42% copying from the page cache, 12% to 15% zeroing pages, 10% to 21% idle, 17% our code |
| Direct I/O for uncached ranges (one run) | 54.0 | 12.8 / 24.9 | 30.8 | 65% idle, 16% our code |

Direct I/O removed a third of the CPU time and none of the wall time. Task times ranged from 10.7 to 49.2 s with a median
of 26.1 s, which is 7, 33 and 17 core-ns a cell. The slow workers wait for disks that they share with other virtual
machines, and rows without a replica cannot move to a faster worker.

We kept direct I/O for files of 256 MiB or more, because the cores are then free for other jobs. Its cost is that such a
file never enters the page cache, so a job that freezes in several rounds reads it from disk twice.

Not tried: reading the next column ahead asynchronously, and replicas with balancing. A share of 1.5M rows also pays the
same 1.2 GB of count traffic as one of 6.67M nearly does, but the disks could not hold more.
