# SQL's check of an absent category ignored the weights

**Found by** an independent tester (`sql_category_check_ignores_weights`).

**Symptom.** The query decided a batch that `apply` refused, and failed on a valid one.

**Cause.** It wrote the policy's row counts, and `apply` weighted them in a layer that the renderer cannot include.

**Fix.** Both call `TrainingRowCounter::count_split_rows`, which moved to `scoring/policy`.

**Test.** `test_sql_and_apply_weight_the_training_share_of_an_absent_category`.

**Cost.** Queries of weighted policies must be exported again.
