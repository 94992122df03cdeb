# The same rows were refused if they were partitioned by treatment

**Found by** an independent tester (`pruned_treatment_refused`), before the release.

**Symptom.** A third offer was possible in 2% of 60,000 rows, and `offer != "call"` removed it. One file gave a policy. Directories `offer=NAME` gave
"the rows contradict the propensities", although those were true. Release 0.6.0 accepts both.

**Cause.** The calibration test counts the rows that such a condition removes, but pruning had dropped their files. It then omitted only its second pair of sums, and the first needs those rows too.

**Fix.** A condition on the treatment prunes no file of a job that checks propensities. Omitting the test instead would let the layout hide P(offer) in the control's rows.

**Test.** `test_partitions_by_treatment_do_not_change_the_calibration_test`.

**Cost.** Such a job opens the removed treatment's files, so an unsupported type in them refuses it, as it does without partitions. Other conditions still prune.
