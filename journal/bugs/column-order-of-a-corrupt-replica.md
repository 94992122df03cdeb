# The column order came from the first holder to respond

**Found by** a full CI run under load, in which `test_copy_that_fails_without_a_change_of_status_is_not_counted[flipped_bit-False]` failed once.

**Symptom.** `replicate` was refused for the footer of a corrupt copy, although another worker had an intact one. A flipped bit in a column's name
gave another inventory digest instead, without an error. Release 0.6.0 does both.

**Cause.** An inventory reads the column order from the first file, and asked only the holder whose listing had arrived first. That holder memoizes
the order, so the test passed whenever the same holder was first twice. Otherwise the second holder reported its memoized digest, and then read
the footer for the first time, without comparing it with that digest.

**Fix.** The footer of a file that is pinned by its content is read as a replica, with block checksums. After any error, the next holder is asked.

**Test.** `test_column_order_is_read_from_an_intact_copy_if_a_failing_holder_responds_first` orders the responses by slow reads. Its three cases fail on 0.6.0.

**Cost.** A holder without that file's checksums hashes it once more. If every copy of it is corrupt, the inventory can now be unavailable, instead of the job.
