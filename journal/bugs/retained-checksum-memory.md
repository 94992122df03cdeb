# Retained checksums of replicas were outside the memory limit

**Found by** a review.

**Symptom.** None was observed. By the code, a job kept 0.1% of the size of each replica whose checksums had been evicted twice and had no record on disk.

**Cause.** `ReplicaVerifier` retained them without a charge.

**Fix.** They are charged to the cache, up to an eighth of it for all jobs.

**Test.** `ReplicaReaderTest.ChargesRetainedChecksumsUpToEighthOfCache`.

**Cost.** Beyond that share, and without a record directory, a replica is hashed again whenever the cache has evicted its checksums.
