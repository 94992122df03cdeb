# `prepare --output` wrote into an S3 table through a repeated slash

**Found by** an independent tester (`prepare_slashes_enter_table`).

**How it showed.** `--output s3://bucket/lake//table/blocks` succeeded, and put its objects below `lake/table/`. With one slash it was refused.

**Cause.** The submission probed the output's ancestors as spelled, but the archive of blocks is a store, which merges repeated slashes.

**Fix.** It probes the ancestors of both spellings.

**Test.** `test_no_prefix_is_written_into_s3_table`.

**Cost.** More listings, only for an output with a repeated slash.
