# Small workers and read-only mounts could not use the output of `prepare`

**Found by** an independent tester (`prepared-output-ignored`, `read-only-prepared-output`). Both were regressions of the fixes for its
[growth](prepared-output-grows.md) and for [invalid outputs](prepare-invalid-output.md).

**Symptom.** At 128MiB or less, a search read up to 85 MB of input instead of 1.3. A repeated `prepare` was refused for a complete output that it could only read.

**Cause.** A download that could not reserve its worst case of 8.4 MB made its group a miss for the whole job. The directory was checked for writing before any write was needed.

**Fix.** Only prefetches depend on a reservation. A thread that needs an object downloads it anyway, in place of decoding the input. A directory that has blocks is checked at the first upload.

**Tests.** `test_worker_with_little_memory_uses_output`, `test_read_only_output_is_refused_only_if_incomplete`.

**Cost.** With a full cache, each thread may hold one uncharged object of about 3 MB, twice while it is decoded.
