# From Parquet pages to bins

**Problem.** The night's first search reads lake files, and the aim was 1.5x on Snappy and on zstd with small row groups. Profiles of
1.5M x 600 realistic values showed what the reader adds to decompression. Files with decimals, 64-bit integers, integer categories and
page checksums, from pyarrow and DuckDB, showed larger gaps than our own files.

**Method.** One virtual core of an Ice Lake at 2.8 GHz, whose other hardware thread was busy, so instruction counts decide. One binary varied by
up to 30% between runs. Figures are CPU nanoseconds.

## Roofline

| Part | Snappy, float32 (3.1 bytes a cell) | zstd, mixed types (4.2 bytes) |
|---|---|---|
| `pread` from the page cache, at 0.24 to 0.29 a byte (`mmap`: 0.25 to 0.35) | 0.8 | 1.1 |
| Decompression, as measured in the job | 0.9 | 7.8 |
| One indexed load for the bin, at 0.5 (gather instructions: 0.67) | 0.4 | 0.5 |
| Sum | 2.1 | 9.4 |

## Each change

| Change | Case | Before | After |
|---|---|---|---|
| One zstd context a thread | `ZSTD_createDCtx`, a cell | 1.6 | 0 |
| Bin a dictionary once, look up 16-bit bins, and insert nulls among those | Mixed types with Snappy, a cell | 6.3 to 6.4 | 4.9 to 5.5 |
| The same | A constant column | 1.4 to 2.2 | 0.7 to 0.8 |
| Snappy: where pairs are dense, SIMD decodes every byte as a tag | int64, float64 and decimals, a value | 6.0 to 7.1 | 4.2 to 4.7 |
| The same with AVX2 | | 6.3 to 7.0 | 5.0 to 5.7 |
| libdeflate for gzip pages (with the dictionary change) | Mixed types, a cell | 38 to 41 | 18 |
| Decimals and integers in batches | Samples in decimal conversion, DuckDB's files | 420 | 100 |
| The cache of numeric categories grows beyond 256 entries | Samples, 300 integer codes | 141 | 48 |
| A Thrift cursor of pointers, and inlining | A footer's column chunk | 590 to 640 | 400 to 520 |
| One read for a chunk of up to 256 KiB | System calls, zstd | 98,867 | 33,233 |
| Direct I/O also for small files, once a job has read an eighth of the memory | `dd` of a cold file, CPU a byte | 0.18 to 0.21 | 0.10 to 0.18 |

Page checksums also use libdeflate. Plain values are used in place if they are aligned, as they usually are in a page without nulls.

## Result

Reading and binning one file's numeric columns, a cell. Three alternating runs, with equal checksums of sampled bins.

| File | Before | After |
|---|---|---|
| Realistic float32, Snappy | 3.4, 3.4, 3.6 | 3.3, 3.5, 3.4 |
| Mixed types in groups of 32,000 rows: Snappy | 6.4, 7.1, 6.4 | 5.1, 5.5, 4.9 |
| The same: zstd | 11.7, 13.5, 14.9 | 11.4, 11.5, 11.4 |
| Decimals and 64-bit columns: pyarrow with page checksums | 19.4, 18.2, 18.8 | 8.6, 9.0, 8.6 |
| The same: DuckDB | 14.2, 14.2, 14.8 | 8.6, 11.1, 10.0 |

The aim is missed on both target inputs. libzstd is two thirds of reading zstd, and our float32 files had no overhead worth removing.
Freezing gains what decoding gains, except for the dictionary change. Its passes are unchanged.

## What failed

| Option | Result |
|---|---|
| The dense Snappy loop for all input | Sentinel columns with AVX2: 1.43 to 1.85. A window's element count now selects the loop for the next |
| 32-byte literals in the dense loop, and a lower density threshold | float32 with zeros gained 10% with AVX-512, and lost 8% with AVX2 |
| Fewer checks in the sparse Snappy loop, and inline copies of literals up to 256 bytes | Within noise. That loop is not bound by its instruction count |

Not built:

- Using incompressible Snappy pages in place. Their copy is 0.3 a cell, but a literal ends every 64 KiB, and the values are not aligned.
- Our own zstd decoder. A block has only four Huffman streams, so we expect little gain. No other library was tried.
- Parsing only a worker's columns of a footer. Skipping a chunk costs most of parsing it. With 2,000 columns a row group takes 0.9 ms,
  which is about 3% of reading 80 columns of 32,000 rows with zstd.

**Wrong guesses.** We expected the dictionary change to save a third everywhere. A continuous column's dictionary has nearly one entry
a row in a small row group, so it saves only the conversions there. We also expected buffer allocation in the reader to cost new pages.
Its buffers were already reused: page clearing in these profiles came with cached bins and the values that freezing holds.
