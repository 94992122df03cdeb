# A redrawn holdout flag promoted an overfitted policy

**Found by** an independent tester (`redrawn_holdout_promotes`).

**Symptom.** The training file was rewritten with a new random `holdout` column. `diff --require-improvement --filter 'holdout == 1'` promoted a policy on a treatment without effect in 2 of 3 seeds.

**Cause.** Disjoint filters were accepted without a look at the training files.

**Fix.** `diff` now refuses if those were replaced, and the policy's filter no longer selects just its training rows. A compaction with new rows looks the same, so the remedy is `--stable-holdout`. An input that still has one of the training files passes, as a growing directory must.

**Test.** `test_redrawn_holdout_flag_shows_no_improvement`.
