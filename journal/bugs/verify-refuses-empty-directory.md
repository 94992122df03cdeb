# verify --input refused an empty directory that the job had accepted

**Found by** an independent tester.

**Symptom.** A job with `input.expected_row_count` had an empty partition. Its bundle did not verify on the moved files.

**Cause.** The rerun omits that key, so that another row count is a difference and no refusal.

**Fix.** After a refusal, the inventory is requested again with the bundle's row count. If that fails too, the first refusal is reported.

**Test.** `test_verify_accepts_moved_input_with_empty_partition`.
