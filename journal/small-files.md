# Many small Parquet files

**Problem.** 4M x 100 values in 10,000 files took 3.4 to 3.5 s, against 0.8 to 1.0 s in 16 files. Each of the million
column chunks cost about 30 CPU microseconds. In the profile, the reference count of Arrow's one memory manager took 12%,
`malloc` and `free` 13%, and libparquet 14%.

All runs: 16 threads, a stored manifest, files on tmpfs, builds on the other 16 vCPUs. Ranges are of three alternating
runs. The policy digest never changed.

| Change | Seconds before | After |
|---|---|---|
| Our own Thrift reader for row groups and page headers, per-thread buffers, one decoded schema for equal schemas, and no libparquet decoder for plain numbers. Not timed separately, and these two ranges are from different series | 3.40-3.48 | 2.31-2.45 |
| Keep all descriptors but 8,192 open instead of a quarter (the limit was 20,000), and grow the descriptor table once | 2.31-2.45 | 1.72-1.83 |
| Spin for 20 us before sleeping on the cache's mutexes. Loading the footers fell from 0.38 to 0.15 s | 1.85-2.19 | 1.52-1.61 |
| A larger `M_TOP_PAD`, on the wrong guess that heap growth held those mutexes (not kept) | 1.85-2.19 | 1.82-1.89 |

libparquet still interprets the schema and decodes the other encodings. A footer is still parsed twice, for the inventory
and for the job, because keeping the first result would need memory outside the cache's budget.

## Next bottleneck

The job takes 1.54 to 1.59 s against 0.70 to 0.75 s for 16 files. About 0.2 s is the inventory, and a chunk still costs
about 8 us: `pread`, `fstat`, and cache misses on each file's kernel and user state. Reading several columns of a file
at once was not tried. The threads work on 64 of the 100 columns at a time, so it would buffer most of the input.
