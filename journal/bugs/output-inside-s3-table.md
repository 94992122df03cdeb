# `apply` and `prepare` wrote into an S3 table

**Found by** an independent tester (`s3_output_inside_table`).

**Symptom.** An output at `TABLE/_decisions` or `TABLE/_delta_log/decisions` was accepted.

**Cause.** On S3, only the rules of a plain listing applied, which skips hidden names.

**Fix.** The accepting worker probes the output and each ancestor for a Delta or Iceberg table.

**Test.** `test_no_prefix_is_written_into_s3_table`.

**Cost.** Up to two listings for each component of the output, at submission. If the output is below an input and the server does not answer within 2 s, the submission gets status 503.
