# A removed file that lacked a column disabled its check

**Found by** an independent tester (`removed_treatment_disables_column_check`), as a regression of [keeping a removed treatment's files](pruned-treatment-refused.md).

**Symptom.** The files of `offer=call`, which the filter removed, lacked the confounded column `week`. `evaluate` listed it as unchecked, and reported an uplift of 0.25 instead of 0.

**Cause.** The checks skipped a column unless every file had it. Pruning hid that for partitions, and the calibration test had ended the pruning.

**Fix.** If a filtered job has such columns, one more step finds those that every file with a counted row has, whatever the layout. A column that a removed file stores twice or in an unsupported type remains unchecked.

**Test.** `test_removed_file_that_lacks_a_column_does_not_disable_its_check`.
