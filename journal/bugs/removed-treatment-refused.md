# True propensities were refused after a treatment was removed

**Found by** an independent tester (`removed_treatment_refused`), before the calibration check was released.

**Symptom.** A trial with a small control, exported without one of its treatments, was said to contradict its propensities. The remedy, to divide only the propensity, changes the population
if the removed probability varies.

**Cause.** The check was skipped only if every treatment stood for significantly more rows than there were, and a rare treatment's W is too noisy for that.

**Fix.** Only the treatment with the least A is asked, with the variance of the difference itself, in each stratum and in all rows. P(offer) in the control's rows cannot use this:
per row, the control's A exceeds the offer's by at least twice the excess of its W. The remedy also divides the weight.

| Refusals in 10 tables of 20,000 rows | Before | After |
|---|---|---|
| Shares 5/90/5, 2/88/10 and 0.5/98/1.5, without the third | 8, 5, 10 | 0, 0, 0 |
| 45/45/10 in 50 strata | 10 | 0 |
| P(offer) of 0.05 to 0.35, 0.3 to 0.7 and 0.4 to 0.6 | 10, 10, 9 | 10, 10, 9 |
| 100,000 rows, with the third treatment only in 1% or 5% of them | 10, 10 | 10, 10 |

The last row stays refused, and passes if a filter removes the treatment, whose rows are then [counted](calibration-skipped.md).
I tried to drop the exception for filters without that count, and restored it by argument: shares of 30/60/10 in 1,000 rows show the removal only at z = 3.7, and then 0.3 + 0.6 contradicts two treatments.
A tolerance for the removed share that the rows allow would be 15 bins at 20,000 rows, which hides P(offer) too.

**Test.** `test_true_propensities_pass_beside_a_rare_treatment_after_another_was_removed` and the test after it. The next one is an expected failure.

**Cost.** Seven more counters for each stratum and treatment.
