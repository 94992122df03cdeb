# `apply` refuses keys that fit a low memory limit (open)

**Found by** an independent tester of the core's fixes: `apply_refused_at_low_limit`.

**Symptom.** At 64 MiB, 800,000 rows with one key of 10 characters or two int64 keys are refused, and the error names about 120 MiB.
Before [all columns were charged](apply-numeric-key-memory.md), these jobs succeeded with a peak of 57 to 58 MiB.

**Cause.** `add_key_columns` charges the fixed-width arrays, and adds `kWriterCodeBytes` to any excess over the scratch memory.

**Fix.** None has been tried, for lack of time. Use the limit that the refusal names.

**Test.** `test_narrow_keys_of_apply_fit_the_minimum_limit` is expected to fail.
