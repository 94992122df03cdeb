# Intervals were too narrow for the subjects with the most rows

**Found by** the measurements of release 0.6.0, which listed it as a limit.

**Symptom.** If one customer in 20 has 30 rows, D is under 20, but their leaf needs 30.

**Cause.** One design effect served all rows.

**Fix.** An evaluation sketches the subjects of each leaf and of both sides of each uplift cutoff, and `diff` those whose treatment changes. A group's own D replaces the common one if it is
greater by 4 standard errors of its sketch. Training still uses one D: a candidate split has no sketch.

Two related limits have no fix. Take a population in which one loan in a million loses 10^9, and one without such loans. A holdout of 10,000 rows is the same in both
with a probability of 99%, and the true means differ by 1,000. With a larger loss, they differ by any amount, so no finite interval covers both. And a budget's `value` is the maximum of
estimates on the training rows, which the policy reports as such: only other rows can tell its luck from its effect, and `evaluate` uses those.

**Test.** `test_leaf_of_the_subjects_with_most_rows_has_the_interval_of_single_rows`, and the two tests after it.

**Cost.** One more read of the subject column in `evaluate` and `diff --value`.
