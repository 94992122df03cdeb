# An old bundle did not replay if its job's line options were not its inventory's

Found by independent testers of the input fixes (`old_bundle_with_other_csv_options`) and of operations.

**How it showed.** `verify` exited with 4 or 2 on unchanged files, if a job of 0.4.1 had omitted or added `header_line`,
`footer_line_count` or `delimiter`.

**Cause.** The job had read the inventory's byte offsets, but `verify` took a new inventory with the job's options.

**Fix.** `recover_csv_line_options` converts the offsets to lines by reading the files, if they have the pinned sizes. The inventory's
delimiter applies to the bundle's own files and to such copies.

**Test.** `test_golden_bundle_replays_with_the_csv_options_of_its_inventory`.

**Cost.** For such a bundle the client lists the input, opens each CSV file, and decodes the first in full.

**Open.** If only the workers can read the files, the line options must be given as `--csv`
(`test_golden_bundle_with_omitted_csv_options_replays_on_local_files`, expected to fail).
