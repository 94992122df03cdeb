# Verdicts on the known bugs of release 0.6.0

A review of that release's documents and history numbered 115 known bugs, K1 to K115, and 20 weakened promises, W1 to W20. These tables have the verdict of each.
"By reading" means that nothing was run, and "xfail" names a strict expected failure. K96 to K107 are tests that had been weakened.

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
| K12 | open | Fixed from about 80% common rows (`test_rolling_window_does_not_promote_overfitted_policy`, k12 script). At 70%, 24 of 40 still promote, at 50% all. training-overlap.md; xfail test. A holdout flag that was drawn again in a copy, or beside a remaining training file, also promotes, and so do compacted training files that are named through a symbolic link: xfail tests in test_champion.py |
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
| K30 | fixed; open for a job that `gc` removes during the copy | test_bundle_survives_one_corrupt_object_after_gc; NeverLeavesBundleOfSucceededJobOnlyInTrash ; a tester's 7 backups beside `gc` on a directory kept all 608 bundles. Such a job may be in the copy without its bundle: xfail `test_job_that_is_removed_during_a_backup_is_absent_or_has_its_bundle` |
| K31 | fixed for directories; open for three exemptions | `test_no_credentials_start_a_store_in_empty_mount_point`. Still accepted on first use, each with an xfail test beside that one: a private (0700) directory, the directory of `cluster up`, and an empty S3 bucket (so also another S3 host name). These equal a real first use; refusing them was judged too costly (outputs.md) |
| K32 | fixed; open if no asked machine has the volume | `test_acceptor_learns_of_the_mount_from_the_client`. Otherwise the mount point equals the "new or empty directory" that `apply` must accept (/etc/fstab not tried): xfail `test_job_does_not_write_into_mount_point_of_volume_that_no_asked_machine_has`. Python's `prepare` and raw HTTP clients send no volume |
| K33 | no fix possible (restore + cancel + outage); inode half fixed for roots, open for other equal inodes | Proof in the journal and xfail; `test_committed_job_waits_on_worker_whose_root_has_the_inode_number_of_the_committer`; xfail `test_committed_job_waits_on_worker_whose_disk_is_a_clone_of_that_of_the_committer` |
| K34 | fixed | Reproduced on 0.6.0 with a late PUT: test_late_refusal_from_half_deleted_store_has_no_effect_in_restored_store |
| K35 | fixed for copies, open for snapshots | `test_client_of_copied_store_submits_nothing_to_workers_of_original` (xfail removed), `test_command_of_copied_store_...`. A snapshot, or S3 replication that keeps modification times, has the original's identity: xfail |
| K36 | fixed; open for unrecognizable files | tests/integration/test_replaced_files.py. Not recognized outside the command's own job: single-column text without a data extension, and a job file that is invalid JSON (xfail `test_unrecognizable_file_of_another_job_is_not_replaced`) |
| K37 | outside the promises | A job is acknowledged before it has a pin, so a lost pin equals a crash before it (plan-durability.md). Not run |
| K38 | fixed | tests/fault/test_output_links.py |
| K39 | outside the promises | docs/users.md defines a hard link or a mount below a prefix as inside it. Not examined again |
| K40 | outside the promises | docs/guarantees.md trusts the holders of the workers' credentials |
| K41 | fixed for the lock-out; open for the eviction of blocks | `test_jobs_of_one_user_leave_capacity_for_another_user`, `JobStoreTest.AcceptsFewJobsOfOtherSubmittersAndPrioritiesInFullPool`. Evicting others' blocks costs only time, and no document promises quotas. No xfail test |
| K42 | no fix possible | Proof in the journal, and xfail. That accepted jobs continue is documented; an admin can cancel them |
| K43 | outside the promises | By reading. An edited policy must be refused under any token, and that refusal shows that the store computed the counts and needs the hidden manifest. Job ids and other digests are redacted. No promise covers times |
| K44 | outside the promises | By reading. Block checksums detect damage, not tampering, and docs/prepared.md tells users to protect the output as the input. Only admins may prepare to an output. Cache directories are private, and `prepared drop` empties them |
| K45 | outside the promises | By reading. docs/audit.md and docs/steering.md state both limits. `test_verify_detects_edited_policy_despite_recomputed_digests` and `test_accepts_policy_of_other_store_with_same_manifest_and_root` show the boundary |
| K46 | outside the promises | By reading. docs/users.md states the rule, which keeps a token from filling the store: `test_audit_log_bounds_denials` |
| K47 | fixed | `test_phase_ends_while_workers_are_replaced[few_features]`, `InterruptedJobTest`, `ShortEpochTest`; slices.md. The tester's script passes with 48 replacements and 2.8 times the CPU time. The slowdown of steps with many tiles was not measured again (W12) |
| K48 | fixed | `test_phase_ends_while_workers_are_replaced[fingerprint_version_1]`, which compares the fingerprint. The script passes with 46 replacements and 2.8 times the CPU time |
| K49 | fixed | `test_search_after_stalled_preparation_reads_only_unstored_features`, `test_repeated_searches_replace_incomplete_column_groups`. Not repeated on 100 machines |
| K50 | open | A cycle of waits between searches is fixed (order-of-waits.md). The run on machines was not repeated |
| K51 | fixed for `local://`; open for plain paths and S3 | `test_job_regains_its_priority_when_its_holder_returns`; xfail `test_job_regains_its_priority_when_its_shared_path_returns`; ending-waits.md |
| K52 | fixed beside another pinned file; otherwise no fix possible | `test_job_on_deleted_shared_file_is_refused`. Without such a file, a deletion and an absent volume are the same observation: ending-waits.md, xfail `test_job_on_deleted_shared_directory_is_refused`. A link that is absent for over 5 s now counts as deleted: xfail `test_job_waits_for_link_that_is_absent_for_a_minute` |
| K53 | no fix possible for the wait; open for the failed link | By reading. A holder that is down cannot be told from one that is gone; `status` names the file, and `cancel` ends the job. Restored bytes without a stored digest cannot be verified. The failed link was not examined |
| K54 | fixed | `test_stalled_s3_reads_leave_connections_for_other_jobs`. Four stalled jobs can still take all 32 connections of 1,024 descriptors |
| K55 | outside the promises; fixed for a slow cache disk | [A member whose disk is slow loses its column groups](slow-disks.md) (`SlowDiskTest`, `tests/fault/test_slow_disks.py`), and a search of shared files bypasses a stalled block read after 1 s. A running task is still never stolen, so a stalled disk with `local://` files costs time. A member that completes no task is replaced after 20 failure timeouts (`test_only_member_is_replaced_while_its_reads_block`) |
| K56 | open | By reading. A blocked system call cannot be cancelled, and its buffers must stay valid, so a fix needs reads in a child process. Not attempted, and no xfail test |
| K57 | fixed | `test_footers_of_local_files_beyond_cache_are_read_few_times`. The script reads 0.6 times the files instead of 20. Without disk space, a footer is read for each 32 columns |
| K58 | fixed by a refusal | The CSV tests of test_repeated_reads.py. The error names the `--disk-limit` that the job needs |
| K59 | fixed at 80%; open at 90% | `test_small_job_ends_while_store_rejects_most_requests`. The script takes 17 s instead of 44 and 95. At 90%: 20 s in one run, and over 30 s in another, on a loaded machine. No xfail test, because it passes at times |
| K60 | fixed for `cancel` without a bucket; no fix possible for the wait; open for other outages | `test_committed_job_can_be_cancelled_after_deletion_of_its_bucket`. A server without its volume answers as for a deleted bucket. xfail `test_committed_job_can_be_cancelled_while_its_output_is_disconnected` |
| K61 | fixed for `local://` holders; outside the promises for an endpoint that is no S3 server | `test_job_that_exceeds_memory_of_its_only_holder_is_refused`, `test_job_waits_for_absent_large_holder_beside_small_worker`. Such an endpoint equals a gateway's outage. A job still waits for a small holder of a plain path |
| K62 | fixed for a corrupt commit; open for the restored job of 0.4.1 | `test_job_with_corrupt_commit_ends_as_its_output_shows`. The other case gets 503 with a remedy, which test_old_apply_jobs.py requires |
| K63 | no fix possible for jobs that stay unfinished after a rollback | rollback-and-restore-limits.md, `test_earlier_release_leaves_job_unfinished`. Beside 0.6.0, `inventory` of `local://` exits with 3 and asks to finish the upgrade |
| K64 | fixed | `test_result_resumes_job_whose_temporary_worker_was_killed_with_its_command` |
| K65 | fixed in part; otherwise open | Shared cores, one long pause and pauses that most links share no longer count (`OverloadTest`, overload.md). The pause of 1 s after two silent losses, and host noise with one worker on each machine, are unchanged, and have no xfail test |
| K66 | open | By reading. No idle link tells a slow majority from congestion: bugs/congestion-evictions.md. `EvictionTest.RarelyReplansIfTwoOfThreeMembersSendSlowly` bounds the epochs. No new attempt, and no xfail test |
| K67 | fixed for a log on a network file system; open for listings and inventories | `test_worker_exits_with_log_file_on_hung_mount` (a simulated mount, and not FUSE). The other two are bounded by timeouts: xfail `test_stalled_s3_inventory_does_not_delay_inventory_of_other_object` |
| K68 | open | By reading. It needs two restores and a reused id, and any status request resumes the job. Not attempted, and no xfail test |
| K69 | fixed | `test_client_reaches_healthy_worker_after_paused_ones`, for the command and Python |
| K70 | fixed with disk space; open without | `test_requests_for_each_object_do_not_grow_with_object_count`, whose case with `--disk-limit 0` is an xfail. A disk that is smaller than the blocks helps only partly: read-windows.md |
| K71 | open | It needs decoding in child processes (reader-isolation.md). Not attempted; xfail `test_shared_file_crashes_at_most_three_workers` |
| K72 | open | As K71; xfail `test_rows_of_row_group_crash_only_two_workers` |
| K73 | open | By reading. It is the rule of docs/guarantees.md, which keeps a bad file from ending more workers. Not attempted, and no xfail test |
| K74 | not reproducible | `test_concurrent_bzip2_inventories_of_objects_and_files_stay_within_smallest_memory_limit` peaked at 50 of 64 MiB in one more run on overloaded cores. That does not prove the race gone |
| K75 | open | Footers, table metadata and retained checksums are now reserved, and partial sums are bounded. Trimming still follows a measurement, and one page or footer and an abandoned `apply` write are not counted against other jobs. No test shows an excess from these |
| K76 | open | Refusals for footers, checkpoints, deletes and requests name limits that suffice in their tests. Unread input can need more: xfail `test_named_limit_suffices_for_larger_page_of_later_file` |
| K77 | outside the promises | The checks read every column, and skipping one would weaken them. `test_evaluation_names_unused_column_whose_pages_exceed_the_memory` requires the named limit to suffice without `--exclude` |
| K78 | fixed | Deleted rows stay in the inventory, but are reserved before they are built, and too many are refused with a sufficient limit: `test_position_deletes_are_charged` |
| K79 | open | No run at full size from files, or on 600 machines |
| K80 | fixed in part | The README now lists the wrong answers first. The figure for churn is unchanged |
| K81 | open | The speed targets were not measured again |
| K82 | open | Profiled again, with one gain of 4% for texts and a failed attempt at the byte check: cost-of-release-0.7.0.md |
| K83 | outside the promises | By reading. docs/audit.md promises the bytes on a later release for a bundle, or for a job that names `format` and `input.reader_version`. Fixed defaults would keep wrong readings for all new jobs |
| K84 | outside the promises | By reading. The bound covers jobs for which workers have memory, after faults stop. The tester's script did not reproduce it on 0.6.0, and `test_backlog_on_slow_store_resumes_within_recovery_bound` passes. Not tested above 200 workers |
| K85 | outside the promises | The job is refused, the message counts all such rows and says that the list is cut (`ValidationTest.ListsFirst100ValuesInByteOrderWithExactCounts`). Filtered rows enter no count, and a filter is the documented remedy. Same entry |
| K86 | no fix possible | It is the evidence for K1: a stale file equals a volume that the viewer lacks. The refusal names the entry |
| K87 | no fix possible | One table with two true histories for an after-treatment column, a sorted index and a placeholder date: name-blind-checks.md (What no rule can decide). An identifier whose digits select the treatment has the rows of a confounder too (docs/analysis.md). Unchanged |
| K88 | open, partly fixed | Fixed: `test_true_propensities_pass_in_group_without_its_very_rare_treatment`. Open: the xfail for mixed groups. The joint check's message was not attempted |
| K89 | no fix possible | The pairs in declared-types.md. Each is a refusal with a remedy: `input.csv.concatenated`, `types`, the policy's spelling |
| K90 | no fix possible | False refusals, unchanged. A copy of a pinned `local://` file equals a moved data directory (bugs/output-paths.md), and credentials of 0.2.0 equal copied ones (bugs/missing-store.md) |
| K91 | outside the promises | By reading. docs/run-report.md states the empty `workers` and the missing phases, and promises no report of a cancelled job |
| K92 | outside the promises | docs/input.md states it, and it changes only the time. bugs/changed-shard-columns.md has three rejected designs. No new attempt; the xfail tests of K99 and K103 show both halves |
| K93 | fixed for another manifest; open without room | `test_search_with_another_manifest_fetches_no_block`; xfail `test_preparation_without_room_sends_few_blocks_that_it_discards` (19.8 MB sent for 4 MiB of room) |
| K94 | open | By reading. The limit is now a soft one, up to 512, and the race is unchanged. No xfail test, because it is a race |
| K95 | open | Still not run against any of these systems, or `apply` under a power loss |
| K96 | open | The random fault tests still stop injecting at 60 s: their limit is wall time, which a loaded machine cannot validate. test_lost_progress.py (CPU time) and `InterruptedJobTest` check completion under faults that never stop |
| K97 | fixed | `RowGroupJoinTest.LosesLittleToARollingRestartWithinAStep` has tasks of full length again: 1.17 and 1.37 times, against 1.5. Not checked whether it passed so before slices |
| K98 | open | By reading. Two simulated tests still set `has_parts = false`. The failing seeds were not run again |
| K99 | replaced for the count; open for small files | The count of reusing jobs under faults depends on chance, so a fixed job count would fail at times. `test_job_reads_only_changed_object` checks the bound for every job. Small files are back as xfail `test_job_reads_only_changed_small_file`: one changed file of ten makes a job read 99% of the bytes, because they share a stripe (blocks.md) |
| K100 | replaced; open for node faults | `test_first_job_has_all_workers_and_the_frame_if_no_stall_reaches_the_failure_timeout` allows one job and only a complete first plan, with a failure timeout of 30 s. The tests that kill or pause a member need a timeout of 1 s, which a busy machine's stalls exceed, so they keep their three jobs |
| K101 | two tests were wrong; open for draining | By reading their changes. The churn message test had a job that rightly advanced, and the status test a plan that rightly chose the other worker; both keep all assertions. The draining test still drains four members, but tolerates an eviction for slowness (K65). Forbidding that would fail at times on a busy machine |
| K102 | open | By reading. Both simulations are unchanged. The blocked read must precede the job's end, which became earlier. The mutation test still separates a job with the check (35 s) from one without (over 50 s), with 10 s less margin |
| K103 | restored, except unused Parquet pages (K77) | The four expected failures are back, beside the tests of the refusals: `test_changed_shard_reads_only_checked_columns_of_its_unchanged_files` with a share of 0 (K92), `test_default_credentials_of_release_0_2_0_start_a_store_in_empty_directory` and `test_clients_write_beside_copy_of_stopped_replica` (K90), and `test_earlier_policy_with_missing_interval_routes_its_training_rows` (K89) |
| K104 | restored | `test_file_job_is_queued_while_other_jobs_hold_the_memory`, with a control. `test_timestamp_partition_without_time_zone_is_only_checked` requires the column's name again |
| K105 | open | Run once with 1,000 `local://` files of 1,000 features at 64 MiB: 1.4 reads, but 22 CPU seconds, too many for CI. CI has 1,200 files with 6 features, and `ChunkTableTest` counts the loads for 1,000 columns |
| K106 | open | The noisy simulation of 1,000 workers passed once, in one epoch, but takes 158 CPU seconds, and stays disabled; that of 600 runs. By reading, `make test-earlier-release` is still separate, and the skipped tests are unchanged |
| K107 | fixed for the memory load and the kernels; open for the two scheduling regressions | `test_mixed_load_beside_long_job_stays_within_limit` (not shown to fail without the old fix). test_instruction_sets.py compares five jobs with the reference on the scalar and SSE2 kernels. With its library, one job took 1.67, 0.92 and 0.40 CPU seconds on scalar, SSE2 and AVX2, so the targets differ. No test of the regressions was attempted |
| K108 | fixed | `test_preparation_waits_for_holder_with_stalled_input`; late-replies.md |
| K109 | open | By reading. A stalled holder (K108), keep-alive resets and the poll's short wait for suspects (overload.md) could explain it, and are fixed. The runs were not repeated |
| K110 | open | Reduced. At one machine's share, the counting order cost 1.26x, and now 1.19x. No block is written. The rest is unexplained, and the full size was not run again: later-levels.md |
| K111 | open | Not measured again |
| K112 | open | Not measured again |
| K113 | outside the promises | Reproduced: 2.6 times the bytes on two workers, and 1.0 on one. That is bounded, and unrelated to pruning: filter-pruning.md |
| K114 | not reproducible | No new attempt, and neither run's logs exist. The likely cause of the first has `test_frame_is_suspended_after_first_poll_times_out`. The checker expects 500 for the result of a cancelled job, which explained all 124 such responses of the next run |
| K115 | not reproducible | `test_small_job_without_own_thread_passes_tiles_that_take_hours` has this load, and passes |

## Weakened promises

Release 0.6.0 promised less than 0.5.0 in these 20 respects. Each was compared with the code and the manual by reading; the named tests and K items have the evidence.

| Item | Weaker promise | Verdict | Evidence |
|---|---|---|---|
| W1 | The default fingerprint misses exchanges among rows with equal anchors | open | `"fingerprint_version": 1` has the earlier guarantee, and now also ends under churn (K48). As the default, it would read every column once more. K27 |
| W2 | A job on a deleted shared file waits | restored beside another pinned file; otherwise no fix possible | K52 |
| W3 | The viewer's files count, even if stale | no fix possible | Release 0.5.0 gave three kinds of wrong results under its promise: path-viewer.md, K1, K2 |
| W4 | No second listing or check of cached bins is stated | restored | Only the manual had lost them: `view_plain_paths`, `InputSnapshotTest`, `test_cached_bins_are_not_used_for_rewritten_file`. docs/inventories.md states both again |
| W5 | Corrupt data that is pruned goes unnoticed | outside the promises | Those bytes enter no count, like those of unused columns. Only reading them, which pruning avoids, would show it |
| W6 | SQL of `--table` does not fail for a view on wide decimals or on a directory with `+` | no fix possible for tables; open for views | K4. The checks of 0.5.0 on a view's files also failed for valid views, and were removed. `--input` has both checks |
| W7 | Rolling upgrades start from 0.5.0, and `inventory` of `local://` needs upgraded holders | open | It is still so in docs/deployment.md. The command exits with 3 and names the remedy: K63 |
| W8 | No backup beside `gc`; a job without its listing and pin is refused | restored, except for a job that `gc` removes meanwhile | K30. Without its listing and its pin, nothing says which files the job was acknowledged for |
| W9 | Hints change, and `gc` removes outcomes | outside the promises | Hints hold no durable state, and outcomes are removed only when an admin runs `gc` |
| W10 | A long poll can take 1.5 s longer | open | It still can, and now also 1 s longer for a member that does not answer, which replaced a longer wait |
| W11 | Jobs are admitted by priority, and one without input ranks as `low` | outside the promises for priorities; restored for `local://`; open for plain paths and S3 | Priorities are chosen by users. K51 |
| W12 | Steady replacement takes 1.4 to over 5 times as long, and can stall | the stall is fixed; open for the times | K47. docs/performance.md still has the figures of 0.6.0 |
| W13 | A file that crashes its reader can end a whole row group | open | K71, K72 |
| W14 | An undeclared text with a year cannot be compared with a date | no fix possible | It equals a date in an unknown notation: K89. The refusal names the remedy, a type |
| W15 | Decimals of one scale in directories, and `1.1` beside `1.10`, need a type | no fix possible | They equal versions, for which 0.5.0 gave wrong decisions: K3 |
| W16 | Data under a hidden name, and an empty directory, are refused | outside the promises (hidden names); no fix possible (directories) | Skipping them lost rows without a message: K23, K86 |
| W17 | An undeclared outcome is refused, and the joint check's thresholds are not stated | no fix possible; the thresholds are restored | K87. The thresholds had not changed, and docs/analysis.md states them again |
| W18 | No output beside a further copy of a `local://` file | no fix possible | K90; xfail `test_clients_write_beside_copy_of_stopped_replica` |
| W19 | A report lists at most 200 plans, some without a start, and no `shard_state` | outside the promises | The limit bounds an outcome's size under churn. The activity `shard_state` no longer exists. K91 |
| W20 | Slower by 4% to 9% with freezing, and no figures for scheduling | open | Not measured again: K82 |
