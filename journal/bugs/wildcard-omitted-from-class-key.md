# A job counted another job's rows

**Found by** an independent tester: `wildcard_missing_values_omit_constraint_columns`.

**Symptom.** With `missing_values["*"]`, a filter on `risk`, and `constraints.score` `risk`, a job counted 344,260 rows instead of 224,091 after the same job without
`constraints`. The other order lost those rows. After a restart, stored sums and blocks still gave a wrong fingerprint or policy.

**Cause.** The key's list of the columns that `"*"` covers was a copy of the reader's, without the two columns of `constraints`.

**Fix.** Reads and keys use [one resolved value](../cache-keys.md). Nothing that an earlier release stored is used.

**Test.** `test_neighbor_jobs.py`, and `test_earlier_blocks.py` with an earlier release.

**Cost.** After the upgrade, each input is binned once more.
