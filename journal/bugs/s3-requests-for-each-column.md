# S3 requests grew with files x columns

**Found by** an independent tester (K70).

**Symptom.** On one worker of 192 MiB, `prepare`, freezing and `evaluate` sent 9 to 26 requests for each of 8 files, and 68 to 103 for each of 96.

**Cause.** A tile reads a few columns of all rows, so all row groups share the memory in which requests merge. Only a search with a manifest avoided that.

**Fix.** [Windows](../read-windows.md) fetch the next columns of a row group, and wait in the cache, which spills them.

**Tests.** `test_requests_for_each_object_do_not_grow_with_object_count`, `test_search_through_windows_equals_search_of_files`.

**Open.** Without disk space, the requests still grow. The first test's case with `--disk-limit 0` is expected to fail.
