# The sample of a guess had no strata

**Found by** an independent tester: `sample_without_strata_poisons_histograms`.

**Symptom.** On 16 rows, a stratified job failed with `class_index=0 has row_count=5, expected 3` after the same job with a forced guess.

**Cause.** The sample's `BinSource` was built from the context, and nobody passed it the strata. So it counted all rows in the first stratum, at any size.
A sample of all rows has the keys of the real roots.

**Fix.** A sample can only be built from another source, whose strata it takes.

**Test.** `test_sample_of_all_rows_leaves_the_histograms_of_each_stratum`.

**Cost.** The sample of a stratified job also looks up its rows' strata. Its effect on the passes of a large job was not measured.
