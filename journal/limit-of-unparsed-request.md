# The limit that a refused submission named was too low for its job

**Found by** a developer who reran a core tester's script with lower limits.

**Symptom.** At 160 MiB, `evaluate` with a 1 MB policy was refused with 172 MiB, and at 190 MiB with 323 MiB.

**Cause.** The first refusal counted the 4 parsed copies of the request, but an evaluation holds 12.

**Fix.** The worker scans the body for `kind`, and counts that job's copies. It now names 326 MiB, at which the job succeeds.

**Test.** `test_limit_named_for_unparsed_policy_suffices_for_its_job`.

**Cost.** One more scan of each submission.

**Open.** State that depends on the rows is unknown until the input is pinned, which needs the parsed job. A job with 12,000 leaf cutoffs is
accepted at the named limit, and then refused with 6,805 MiB. No multiple of the body's size bounds that, so
`test_limit_named_for_unparsed_job_suffices_for_training` is expected to fail.
