# An absent weight column was advised to be optional

**Found by** an independent tester (`unsampled_holdout_refused`).

**Symptom.** A complete holdout of a weighted policy was refused, and with the advised option all of its rows were.

**Cause.** The reader gave that advice for every column.

**Fix.** A column whose missing cells are refused gets the advice to add it, for weights with ones.

**Test.** `test_holdout_without_weights_is_refused_until_it_has_a_column_of_ones`.

**Cost.** None.
