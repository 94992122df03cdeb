# `export --bundle` selected the job of `verify`

**Found by** an independent tester of the operator's tools (`export_selects_verify_job`).

**How it showed.** A second export gave another bundle, if the training job named both `input.inventory` and `input.reader_version`.

**Cause.** Those two keys identify the jobs of `verify`, so both jobs had the same rank, and the newer one won.

**Fix.** If all jobs have both keys, the oldest is selected, because a rerun follows its original. One whose input still exists comes first, which a tester of
this fix found missing (`export_selects_job_with_deleted_input`).

**Test.** `test_bundle_ignores_job_of_verify_if_training_job_names_inventory_and_reader_version`.
