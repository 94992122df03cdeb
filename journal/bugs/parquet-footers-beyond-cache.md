# Parquet footers that exceed the cache were parsed for each column

**Found by** an independent tester of the memory limit, as a stall (K57).

**Symptom.** A job on 1,000 files of 1,000 columns and 20 rows took 495 s with `--memory-limit 64MiB`, and 8 s with 160 MiB. After [footer batches](../footer-batches.md),
that remained for few or `local://` files: 12 features read 1,200 files 20 times.

**Cause.** A task reads one column of all files in a shard, and needs each file's footer. Those that the cache did not keep were read and parsed again.

A second cause remained after the first was fixed, at 5.6 reads. A worker of 64 MiB remembered the sample checksums of 1,025 `local://` files, so each step's check of
the versions read 128 KiB of every file again.

**Fix.** Footers beyond a third of the cache are spilled in the encoding of a batch. Memory holds the chunks of two runs of 32 columns of each. Sample
checksums have the bound of the digests, which is eight times higher.

| Option | Result |
|---|---|
| Refuse the job | Not built. With 5 of those columns it ends in 8 s |
| Keep only the job's columns of a footer | Not built. It does not help a job that uses most columns |
| Spill whole footers | Bounds the reads of the input, but each column of each file then reads and decodes all chunk locations |
| Spill them, and keep runs of columns | Kept |

A search on all 1,000 columns of 1,000 `local://` files of 2 rows now reads them 1.4 times at 64 MiB, in 22 CPU seconds.

**Tests.** `test_footers_of_local_files_beyond_cache_are_read_few_times`, `ChunkTableTest`.

**Limit.** Without disk space, a footer is read for each 32 columns.
