# Charging decoded files to `--disk-limit` refused, slowed and evicted too much

**Found by** an independent tester (`disk-limit-refuses-zstd`, `decoded-files-starve-spill`, `refused-job-evicts-blocks`). All were regressions of [this fix](disk-limit-exceeded.md).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A worker that started on a nearly full cache directory refused `.csv.zst` jobs | The default limit was applied to `TMPDIR` | Only an explicit limit covers files in use | `test_default_limit_of_full_cache_directory_allows_decoded_csv` |
| One worker with a small limit refused a job that others could run | Its refusal was final | Peers build the inventory. The worker declines its rows, and refuses only in the fourth epoch in which they fail | `test_worker_without_disk_room_leaves_decoded_csv_to_another`, `test_decoded_csv_is_refused_if_no_worker_has_disk_room` |
| Text that nearly filled the limit caused 4 times the reads | Idle files did not yield to parsed columns, and a file in use evicted all of those | They yield, and only the excess is evicted. The first change alone made the tester's case slower: 31 CPU seconds against about 14 | `test_idle_decoded_files_yield_to_parsed_columns` |
| A job evicted all blocks, and was then refused | The size is known only at the end | The first decoding evicts only idle files | `test_decoded_csv_over_disk_limit_is_refused_with_sufficient_limit` |

**Cost.** Files in use can exceed the default limit, as in release 0.6.0. With a full disk, a file is decoded once more.

**Limits.** The parsed columns and the text in use must fit in an explicit limit together: 183 MiB of columns in 4 files take 3 CPU seconds at 220MiB, and still 14 at 200MiB.
Only the inventory of plain paths passes to peers, so a small worker that inspects S3 or `local://` files still refuses. So does one whose larger peers stay absent.

## One small worker still refused a job

Found by an independent tester (`small_worker_refuses_plain_csv`, `small_disk_refuses_long_job`), before the release.

The refusal for parsed columns was final, although it describes one worker. Every refusal that names `--disk-limit` now leaves the rows to the others
(`test_worker_without_room_for_parsed_csv_leaves_its_rows_to_another`). Such rows were also avoided for only about 5 s, so later plans returned them, and the fourth
failure refused a long job. They are now avoided for the rest of the job. Only the tester's script, which replans every few seconds, shows that.
