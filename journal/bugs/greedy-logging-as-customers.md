# A greedy logging policy looked like repeated customers

Found by an independent tester (`greedy_logging_taken_for_customers`).

**How it showed.** Offers followed a credit score with 5% of exploration, and the propensities were true. `evaluate` and `run` refused the score as an identifier. Release 0.6.0 did so for a label, but not for amounts without zeros.

**Cause.** Rows of one score share their treatment and have correlated outcomes. The expected agreement came from the shares of the treatments alone.

**Fix.** Two independent rows with the propensities p_t agree with the probability Σ p_t², which is the expected logged propensity. So a column passes if its agreement is not significantly above the mean of that column.
Near 1 no excess is significant, so its rows must also differ at least half as often as expected. The rows of real customers never differ.

**Tests.** `test_tells_greedy_logging_from_customers`.

**Cost.** One more read of the propensity column.
