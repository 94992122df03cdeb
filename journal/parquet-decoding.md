# Decoding Parquet from pages

Decoding is on the cold job's critical path. The design's probes gave 5.6 ns a cell with nulls for `parquet::arrow`, 3.0
for the column reader, and 0.4 for a required column. So the cost was in the nulls, and the aim was 1 ns.

At first libparquet parsed footers and page headers, decompressed, and decoded plain, delta and byte-stream values. We decode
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

## Dictionary indices with SIMD

Indices are now unpacked with SIMD. A float32 dictionary that fits in two registers is looked up there, and any other
with scalar loads. The fastest iterations of three alternating runs on a loaded machine, with the page reader of
`small-files.md` included:

| pyarrow's defaults, 5% nulls | Before | After |
|---|---|---|
| 20 values | 1.25, 1.31, 1.74 | 0.88, 1.18, 0.92 |
| Continuous, row groups of 125,000 rows | 1.80, 2.38, 2.49 | 1.55, 2.05, 2.41 |
| Continuous, row groups of 1M rows, mostly plain pages | 1.19, 1.20, 1.43 | 1.10, 1.47, 1.29 |

The register lookup alone took 20 values from 1.38-1.55 to 1.14-1.24 ns. Gather instructions were 5% to 17% slower than
scalar loads on Zen 5, and were not kept. The remaining profile is flat: the kernel's copy, the lookup, definition levels,
Snappy and the expansion.

## Reads inside a large row group

Each read visited all earlier page headers, so reading a row group in pieces was quadratic. A job now remembers one page
position for each 262,144 rows of a chunk that it reads in part, and after a jump loads the dictionary only for a page that
needs it. `evaluate` on one row group of 67M rows fell from 3.68-3.83 s to 0.69-0.70 s, the new page reader included. A
piece is still decoded from the start of its page, which matters for a writer that puts millions of rows in one page.

## Realistic files

Random floats do not compress, so the benchmarks above hid Snappy. Zeros, sentinels and rounded doubles give one short copy
every few values, and libsnappy then took 55% of decoding realistic float32 files and 75% of float64 files with dictionaries.
Its conda-forge build also calls its 64-byte copy through the PLT. Prototypes, in GB/s of output on a loaded machine, two runs:

| Decoder | Doubles rounded to cents | float32, 31% zeros | float32, 15% sentinels |
|---|---|---|---|
| libsnappy 1.2.2 | 0.5, 0.3 | 0.4, 0.7 | 0.9, 1.1 |
| One element an iteration, without branches (one run) | 0.7 | 1.3 | 2.3 |
| A copy and the literal after it in each iteration | 1.1, 1.2 | 2.0, 2.7 | 3.7, 3.8 |
| The same, with each pair's size precomputed by SIMD (chosen) | 1.3, 2.4 | 2.2, 3.8 | 3.4, 4.8 |
| The same, with 16-byte instead of 64-byte literal copies | 1.7, 2.6 | 1.4, 1.8 | 1.5, 1.7 |
| The chosen one, with copies deferred until 1 KiB of literals is written | 1.0, 1.8 | 1.6, 2.2 | 2.6, 3.1 |

I expected failed store forwarding to dominate, and deferring to win. The chain of dependent loads between tags mattered more.
A test compares the decoder with libsnappy on valid, truncated and mutated blocks.

Whole reads from the page cache, ns a cell, in the quietest of three alternating runs. The others were up to 1.6x slower.

| Change | Column | Before | After |
|---|---|---|---|
| Snappy | float32 with zeros / with sentinels | 7.1 / 3.9 | 1.8 / 1.5 |
| Snappy | float64 dictionaries in 32,000-row groups: cents / zeros | 16.5 / 12.6 | 5.4 / 4.3 |
| A small dictionary becomes float32 once | int32 counts / int64 scores | 1.0 / 1.5 | 0.4 / 0.9 |
| Booleans expand from their bits | Flags | 0.7 | 0.3 |
| No bitmap for pages without nulls, and no `cachestat` for each read | Incompressible float32 | 0.86 | 0.74 |
| All | Realistic float32 files / the float64 files | 2.4 / 8.6 | 1.0 / 3.1 |

The float32 files' floor is the kernel's copy, about 0.3 ns a cell. Doubles need one Snappy pair each, at least six cycles.
