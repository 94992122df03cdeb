# Two extreme amounts hid every finding

Found by the author of [outcome levels](../outcome-levels.md), in a review of their first version.

**How it showed.** With two amounts of 10^6 among amounts of about 100, 6 of 6 confounded or dependent tables passed.

**Cause.** Those rows had nearly all of the variance. No imbalance moved the uplift by a standard error, and no customer's rows seemed correlated, although leaves without these rows have narrow intervals.

**Fix.** Levels clip up to 32 amounts on either side. Features, which have exact sums, use the median of the groups' variances.

**Tests.** `test_few_extreme_amounts_hide_no_finding`.

**Cost.** None.
