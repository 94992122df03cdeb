# The added rows of a mean were not subjects

**Found by** an independent tester, as a lead.

**Symptom.** Nine copies of each row, with `--subject`, gave some leaves a third of the interval's width.

**Cause.** A row's effect on a mean falls with D, so the two added rows' variance fell with D², and was multiplied by D only once.

**Fix.** Each added row is a subject of D rows.

**Test.** `test_intervals_of_copied_rows_equal_those_of_single_rows`, whose tolerance for sums fell from 5% to 10^-9.

**Cost.** Wider intervals with subjects and sums.
