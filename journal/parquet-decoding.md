# Decoding Parquet from pages

Decoding is on the cold job's critical path. The design's probes gave 5.6 ns a cell with nulls for `parquet::arrow`, 3.0
for the column reader, and 0.4 for a required column. So the cost was in the nulls, and the aim was 1 ns.

libparquet still parses footers and page headers, decompresses, and decodes plain, delta and byte-stream values. We decode
definition levels directly into a bitmap, without a branch on the kind of run, and expand the values with SIMD.

## Each change

`input_benchmark`, ns a cell, float32 with 5% nulls, the range of three runs of each version. One Zen 5 core, while
other builds loaded the machine.

| Change | Case | Before | After |
|---|---|---|---|
| A permutation table instead of `hn::Expand` | AVX2 | 3.6-4.1 | 0.93-1.26 |
| The same table on AVX-512 (reverted) | float64 | 1.35-1.45 | 1.52-2.10 |
| Unpack and look up dictionary indices in one scalar loop, instead of libparquet's decoder | pyarrow defaults, continuous | 2.0-3.3 | 1.6-2.1 |
| The same | pyarrow defaults, 20 values | 2.2-2.4 | 1.9-2.3 |

The dictionary runs included the reverted table, so they slightly understate that gain. I had assumed that `hn::Expand`
was fast on every target. Only forcing AVX2 in the benchmark showed that its emulation took 3 ns a cell with GCC.

## Result

The fastest iteration, with footers and system calls. Reading the file's bytes from memory takes 0.22 ns for a plain
float32 cell, and `pread` is most of the required column's time. `mmap` was not tried: a truncated file would crash the
worker.

| Column | ns a cell |
|---|---|
| float32, required | 0.39 |
| float32, 5% nulls: AVX-512 / AVX2 | 0.71 / 0.67 |
| float32, 5% nulls, Snappy and dictionary: row groups of 1M / 125,000 rows | 1.17 / 1.72 |
| float64 / int64, 5% nulls | 1.17 / 1.52 |
| Treatment strings / int64 labels, as text codes | 1.5 / 3.8 |
| float32 in files of 200 rows | 67 |

## Next bottleneck

A column chunk has a fixed cost of about 13 us, so small files are slow. The profile is flat: Thrift parsing, allocation,
two system calls, and cache misses on each file's metadata, because a task reads one column of every file. Decoding all
columns of a small file at once, as for CSV blocks, is untried. It would also replace one S3 request for each chunk.
