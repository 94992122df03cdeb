# A replica was read unchecked once its checksums were evicted

**Found by** an independent tester (`replica_read_without_checksums`), from another's reading of the code.

**Symptom.** With 64 MiB of memory and 200 files under 1 MiB, bits that flipped during a job were counted. Both runs ended as `failed` with `cannot score histogram`,
although the fault then stopped. Only that check of the totals stood between the bytes and a policy.

**Cause.** A job hashed a replica at most once, and accepted every later read for which it found no block checksums. Files under 1 MiB have no record on disk,
and larger ones have none if `--cache-directory` is full, so an eviction was enough.

**Fix.** No read is accepted without checksums. The first loss causes a hash, as before. The second causes another, whose checksums the job keeps.
Hashing at each loss was rejected, because one small read could then cost a whole file. Keeping them from the first hash was too, because that also holds those that are on disk.

**Test.** `ReplicaReaderTest`.

**Cost.** Only after two losses in one job: one more read of the file, and 0.1% of its size in memory, which `--memory-limit` does not count.
