# A job on gzip objects read them again for each column

**Found by** an independent tester of the memory limit, as a stall under `--disk-limit 700MiB`. That limit was not the cause.

**Symptom.** With `--memory-limit 128MiB`, a job on 182 MiB of CSV text in two gzip objects on S3 was unfinished after 120 s. It took
7 s with 64 MiB and 6 s with 256 MiB. Nothing was spilled.

**Cause.** Fetched chunks are cached under a temporary job, which may evict the buffers of a running job that holds more. Only a job's own
evictions are spilled, so parsed blocks were lost. The chunks then counted as a finished job's entries, so the next parsed block
found room in memory and was not spilled either. With 64 MiB, no chunk fits.

**Fix.** A chunk is kept only if it evicts nothing of a running job.

**Test.** `test_gzip_objects_beyond_cache_are_not_fetched_for_each_column` in `tests/integration/test_s3_objects.py`.

**Cost.** While running jobs fill the cache, an object is fetched for each pass over it: two to inspect a gzip object, and two for the job.

**Limit.** If parsed blocks fit neither in memory nor within `--disk-limit`, the job is [now refused](csv-parsed-for-each-column.md). With 64 MiB and
30 MiB of disk, this job had been 59% done after 60 s. With 70 MiB of disk, it took 8 s.
