# `diff --value` pruned files by one policy's rules, and filtered rows by the other's

**Found by** an independent tester: `pruning_changes_diff_rows`.

**Symptom.** With strata only in the old policy, and `missing_values` of a filter column only in the new one, a flat file gave about 8,000 rows and the same rows in partitions about 4,000.

**Cause.** The loader built and pruned the dataset by the parameter `policy`. The program then replaced it by a view with the rules of the policy that has strata.

**Fix.** The kind names the policy whose rules apply to its rows (`ProgramTraits::find_row_policy`). The dataset has those from the start, and is never replaced.

**Test.** `test_diff_prunes_by_the_missing_values_of_the_policy_whose_rows_it_counts`.

**Cost.** A `diff` parses its policies once more on each worker.
