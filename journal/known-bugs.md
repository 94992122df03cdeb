# Verdicts on the known bugs of release 0.6.0

A review of that release's documents and history numbered 115 known bugs, K1 to K115, and 20 weakened promises, W1 to W20. This table has the verdict of each item that has been examined since.

| Item | Verdict | Test, attempt, assumption or proof |
|---|---|---|
| K1 | no fix possible | undecidable-input.md. Built: refusing when a leased worker is silent passes the script, but counts 2,000 of 3,000 rows again 20 s after the kill, and fails 11 tests of test_path_viewer.py (recovery from a kill). xfail `test_job_counts_or_refuses_files_that_only_a_stopped_worker_has` |
| K2 | no fix possible | The same proof, attempt and xfail test. Files on network file systems are one copy, so they are not compared |
| K3 | fixed for drafted jobs with evidence; otherwise no fix possible | `test_draft_declares_text_so_that_a_batch_of_floats_is_refused`. Versions that all look like numbers equal a rate (proof, xfail). A handwritten job without the type is still not refused, even with `1.2.1` |
| K4 | no fix possible | sql-drift.md: files with the stored `"A "` and `"A+"` give identical DuckDB tables and have different right leaves. The script passes only because its drift (0.272) exceeds the limit (0.251); the xfail test shows the bug. `--input` is exact. |
| K5 | fixed | `test_query_fails_for_rewritten_file_that_contradicts_its_directory`, `test_query_fails_for_file_rewritten_in_legacy_calendar` |
| K6 | fixed; no fix possible for a few rows | SQL makes `apply`'s drift checks, which also are what catches recoded categories (`test_query_fails_for_drift_that_apply_refuses`, `test_changed_unit_fails_as_in_apply`), and Spark skips no cell (`test_invalid_cell_fails_even_if_no_decision_needs_it`). A changed unit or code in a few rows passes both: proof in sql-drift.md. |
| K7 | open | Improved by a trend test and pooled offers: of 30 tables, ramp-ups from 40% to 60% are refused in 18 instead of 14, weekends in 23 instead of 21, and 0 randomized ones. The joint check's power on 2,000 rows is unchanged. Row order: proof in name-blind-checks.md. outcome-levels.md; xfail tests in test_weak_confounding.py |
| K8 | open | Fixed for the fractional part: 40 of 40 tables refused instead of 0, `test_refuses_ramp_up_along_last_digits_of_fractions`. Digits after random decimals: xfail test. Spellings: no fix possible, bugs/blind-spots-of-groupings.md |
| K9 | open | A prototype refused 10 of 10 tables of each kind, but took 2.1 to 4.5 times the CPU time, and would make prepared searches read the input: training-checks.md. Both xfail tests remain |
| K10 | outside the promises | With a treatment redrawn for each row the interval holds: it covered in 95 of 100 tables (subjects.md, not measured again), and `test_accepts_repeated_customers_whose_intervals_are_right` requires acceptance. A declared subject on both sides is now refused even then |
| K11 | fixed; no fix possible for missed rare amounts | Subjects with the most rows: `test_leaf_of_the_subjects_with_most_rows_...` and the two tests after it. Rare amounts, and a budget's training value: argued in bugs/intervals-of-frequent-subjects.md. `best_single` is unchanged: its estimate is still biased upward, and its intervals have Bonferroni's correction only with sums |
| K12 | open | Fixed from about 80% common rows (`test_rolling_window_does_not_promote_overfitted_policy`, k12 script). At 70%, 24 of 40 still promote, at 50% all. training-overlap.md; xfail test |
| K13 | fixed within the search's bound; open beyond it | `KnapsackTest`, test_format_3.py, exact-budgets.md. Expected failures: several limits, and one limit on 64 equal leaves with a proportional outcome |
| K14 | fixed for 0 bytes and a cut last field beside complete files; otherwise no fix possible | `test_truncated_csv.py`. A cut at a line end, the only file, LZ4 between blocks and a paused writer: undecidable-input.md, xfail |
| K15 | no fix possible | undecidable-input.md and bugs/csv-totals-row.md: a mean, a unit or such a header equals a row. No new attempt, and no xfail test |
| K16 | fixed for row numbers; no fix possible for stray quotes and row names | `test_shuffled_row_numbers_must_be_stated_from_reader_version_6`; undecidable-input.md |
| K17 | no fix possible | Without a checksum, the flipped value equals a true one: undecidable-input.md. No xfail test |
| K18 | outside the promises | The assumptions of docs/guarantees.md for plain HTTP. The redirect to a non-HTML page on S3 is not among them: it is a valid S3 response with an object, which the client cannot tell from a server that redirects (bugs/s3-gateway-404.md). Not tested again |
| K19 | fixed for files with Iceberg's names; no fix possible for others | `test_data_files_are_refused_without_their_metadata`, `test_files_are_refused_as_their_directory_is`. Proof: bugs/iceberg-metadata-elsewhere.md |
| K20 | fixed | `test_directory_without_hint_needs_a_metadata_file_or_an_id` |
| K21 | fixed | `test_commit_on_s3_after_the_acknowledgment_does_not_count`, `test_change_after_the_listing_does_not_count` |
| K22 | fixed | `test_time_selects_the_same_version_in_a_copy`. A commit that records no time at all still has its file's |
| K23 | fixed | `RefusesDataFileWithNameOfSidecarFromVersion6`. Remaining: a hidden file without an extension beside only files with one, or with a single column, is taken for a marker |
| K24 | no fix possible (durations); outside the promises (2^53) | A duration without a schema equals INT64: undecidable-input.md. The specification matches `missing_values` as float64 |
| K25 | no fix possible (policy); outside the promises (inventory) | The policy stores `999` in both situations: undecidable-input.md. docs/input.md says that a cited inventory keeps its version |
| K26 | no fix possible | A row whose bin a fault has changed and a row that has that bin leave the process in the same state. Only counting everything again elsewhere (`verify`) separates them. bugs/limits-of-counts-and-fingerprints.md |
| K27 | outside the promises | R19 promises lost, added or duplicated rows and changed bins (`test_every_change_shows_with_few_distinct_anchors`). Version 2 is permanent, version 1 detects exchanges, and `verify` still compares the policy's bytes with its `design_effect`. No version 3 was attempted. Same entry |
| K28 | outside the promises | Assumption that the store keeps what is durable; proof in rollback-and-restore-limits.md |
| K29 | outside the promises | Assumption on MinIO's file system in docs/deployment.md. No power loss was tried |
| K30 | fixed | test_bundle_survives_one_corrupt_object_after_gc; NeverLeavesBundleOfSucceededJobOnlyInTrash ; a tester's 7 backups beside `gc` on a directory kept all 608 bundles. Open: a job that `gc` removes during the copy may be in it without its bundle |
| K31 | fixed for directories, with three exemptions | `test_no_credentials_start_a_store_in_empty_mount_point`. Still accepted on first use: a private (0700) directory, the directory of `cluster up`, and an empty S3 bucket (so also another S3 host name). These equal a real first use; refusing them was judged too costly (outputs.md) |
| K32 | fixed | `test_acceptor_learns_of_the_mount_from_the_client`. If neither the client nor an asked worker has the volume, the mount point equals the "new or empty directory" that `apply` must accept (/etc/fstab not tried). Python's `prepare` and raw HTTP clients send no volume |
| K33 | no fix possible (restore + cancel + outage); inode half fixed for roots, open for other equal inodes | Proof in the journal and xfail; test_committed_job_waits_on_worker_whose_root_has_the_inode_number_of_the_committer |
| K34 | fixed | Reproduced on 0.6.0 with a late PUT: test_late_refusal_from_half_deleted_store_has_no_effect_in_restored_store |
| K35 | fixed for copies, open for snapshots | `test_client_of_copied_store_submits_nothing_to_workers_of_original` (xfail removed), `test_command_of_copied_store_...`. A snapshot, or S3 replication that keeps modification times, has the original's identity: xfail |
| K36 | fixed | tests/integration/test_replaced_files.py. Not recognized outside the command's own job: single-column text without a data extension, and a job file that is invalid JSON |
| K37 | outside the promises | A job is acknowledged before it has a pin, so a lost pin equals a crash before it (plan-durability.md). Not run |
| K38 | fixed | tests/fault/test_output_links.py |
| K39 | outside the promises | docs/users.md defines a hard link or a mount below a prefix as inside it. Not examined again |
| K40 | outside the promises | docs/guarantees.md trusts the holders of the workers' credentials |
| K41 | open | `test_jobs_of_one_user_leave_capacity_for_another_user` (not the eviction of blocks) |
| K42 | no fix possible | Proof in the journal, and xfail. That accepted jobs continue is documented; an admin can cancel them |
| K47 | open | `test_phase_ends_while_workers_are_replaced` |
| K48 | open | `test_phase_ends_while_workers_are_replaced` |
| K49 | open | `test_search_after_stalled_preparation_reads_only_unstored_features` |
| K50 | open | A cycle of waits between searches is fixed (order-of-waits.md). The run on machines was not repeated |
| K51 | open | the existing `test_job_regains_its_priority_when_its_holder_returns` (not run) |
| K52 | open | `test_job_on_deleted_shared_file_is_refused` |
| K54 | open | Its expected failure is unchanged |
| K57 | open | `test_footers_of_local_files_beyond_cache_are_read_few_times` |
| K58 | open | `test_csv_beyond_memory_and_disk_is_read_few_times`, `test_csv_object_beyond_memory_and_disk_is_downloaded_few_times` |
| K59 | open | `test_small_job_ends_while_store_rejects_most_requests` |
| K60 | open | `test_committed_job_can_be_cancelled_after_deletion_of_its_bucket` (not the deletion before the commit) |
| K61 | open | `test_job_that_exceeds_memory_of_its_only_holder_is_refused` (not the endpoint that is no S3 server) |
| K62 | open | `test_job_with_corrupt_commit_succeeds_from_its_complete_output` (not the restored job of 0.4.1) |
| K63 | no fix possible for jobs that stay unfinished after a rollback | rollback-and-restore-limits.md, `test_earlier_release_leaves_job_unfinished`. Beside 0.6.0, `inventory` of `local://` exits with 3 and asks to finish the upgrade |
| K64 | open | `test_result_ends_job_whose_temporary_worker_was_killed_with_its_command` |
| K69 | open | `test_client_reaches_healthy_worker_after_paused_ones` |
| K70 | open | `test_requests_for_each_object_do_not_grow_with_object_count` |
| K71 | open | Its expected failure is unchanged |
| K72 | open | Its expected failure is unchanged |
| K80 | fixed in part | The README now lists the wrong answers first. The figure for churn is unchanged |
| K84 | open | The tester's script did not reproduce it on 0.6.0. Not run since |
| K85 | outside the promises | The job is refused, the message counts all such rows and says that the list is cut (`ValidationTest.ListsFirst100ValuesInByteOrderWithExactCounts`). Filtered rows enter no count, and a filter is the documented remedy. Same entry |
| K86 | no fix possible | It is the evidence for K1: a stale file equals a volume that the viewer lacks. The refusal names the entry |
| K87 | no fix possible | One table with two true histories for an after-treatment column, a sorted index and a placeholder date: name-blind-checks.md (What no rule can decide). An identifier whose digits select the treatment has the rows of a confounder too (docs/analysis.md). Unchanged |
| K88 | open, partly fixed | Fixed: `test_true_propensities_pass_in_group_without_its_very_rare_treatment`. Open: the xfail for mixed groups. The joint check's message was not attempted |
| K89 | no fix possible | The pairs in declared-types.md. Each is a refusal with a remedy: `input.csv.concatenated`, `types`, the policy's spelling |
| K90 | no fix possible | False refusals, unchanged. A copy of a pinned `local://` file equals a moved data directory (bugs/output-paths.md), and credentials of 0.2.0 equal copied ones (bugs/missing-store.md) |
| K108 | open | `test_preparation_waits_for_holder_with_stalled_input` |

Open, and not yet examined: K43, K44, K45, K46, K53, K55, K56, K65, K66, K67, K68, K73, K74, K75, K76, K77, K78, K79, K81, K82, K83, K91, K92, K93, K94, K95, K96, K97, K98, K99, K100, K101, K102, K103, K104, K105, K106, K107, K109, K110, K111, K112, K113, K114, K115, and W1 to W20.
