# With `input.replay`, a job named other paths than it read

**Found by** an independent tester (`replay_flag_skips_inventory_paths`).

**Symptom.** A job with `replay: true` cited an inventory of reader version 3 of another directory. It counted that directory's rows, while the audit log and the bundle named its own paths.

**Cause.** For a replay whose inventory has no `selection`, `check_inventory_agreement` skipped every comparison. Any submitter can set the flag.

**Fix.** The paths are always compared. A replay of reader version 1 may still have a path without files, and one up to version 3 other CSV options or another reader version, as old bundles do.

**Test.** `test_refuses_replay_with_other_paths`.
