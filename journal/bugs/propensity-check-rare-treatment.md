# True propensities were refused where a treatment is rare

A category of 200 rows with 1% exploration, among 100,000 rows at 50%, was refused for 5 of 20 seeds. If the group had no treated row by chance,
its variance came from the root's weights of 2, not from its own of 100.

The variance of W_t is at least about W² / E[n_t]. The propensities of the other treatments' rows imply that expectation, so it is now a floor.

| Option | Outcome |
|---|---|
| Test only excesses of W_t, which holds for any propensities | Rejected on paper: propensities to the power 0.95 cause only deficits |
| Take n_t + 1 as the expectation | Rejected on paper: a group without a treatment would always pass. It remains for sampling weights, which hide the propensities, with at least N / 512 |
| The implied expectation, and no floor if the other propensities sum to 1 | Chosen. Deterministic segments are still refused |

Now 0 of those 20 seeds are refused. In a NumPy model of both formulas, with 2,400 tables of 2 to 5 treatments and 3 to 1,000 groups, refusals fell
from 10 to 0. `bench/regret.py` still refuses the power 0.95 in 2 of 2 tables of 20M rows. The floor assumes similar propensities within a group.
