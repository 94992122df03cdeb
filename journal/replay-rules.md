# `input.reader_version` served both users and `verify`

Found by independent testers of the clients (`k8_reader_version_partition`) and of operations (`verify_overrides_reader_version`).

**How it showed.** Writing the default `reader_version` turned off the partition check, so `apply` and the exported SQL differed on
9,548 of 20,000 rows. And `verify` reported a different policy for unchanged files if the job named version 2 but cited an inventory
of version 3.

**Cause.** Release 0.4.1 added two refusals without a new reader version, and took any named version as the sign of a replay. `verify`
also overwrote the job's version, which rounds filter operands, with the inventory's.

**Fix.** Only `input.replay`, which `verify` sets for bundles up to version 3 and which version 4 refuses, turns those checks off.
`verify` takes the new inventory under the old one's version and CSV dialect, and runs the job under its own version. Commands that
copy a job's `input` drop the key.

A later tester found that `verify` of a 0.4 client, which sets no `input.replay`, then reported a difference for such a bundle
(`old_client_verify_reports_difference`). For a job that cites an inventory and names an earlier version, the refusal of a contradicted
directory now has no cause, so that client exits with 2 and is told to upgrade. A wrong page index still gives it a difference.

**Tests.** `test_named_reader_version_does_not_accept_contradicting_directory`, and
`test_golden_bundle_of_job_that_is_now_refused_replays` with two bundles that 0.4.1 wrote.

**Cost.** `input.reader_version` 3 no longer accepts a contradicted directory or a wrong page index: rename the one, or rewrite the other.
