# Small groups with variable amounts hid a confounder

Found by an independent tester (`median_variance_hides_confounding`).

**How it showed.** 1% of the rows had large amounts, four bins of a feature and more offers. `run` accepted an uplift of about 7 standard errors, which release 0.6.0 refused.

**Cause.** The [remedy for extreme amounts](extreme-amounts-hide-findings.md) took the median of the groups' variances, whatever their sizes. Here it was about 100 times the total variance.

**Fix.** The check uses the lesser of the two.

**Tests.** `test_small_groups_with_variable_amounts_hide_no_confounding`.

**Cost.** None.
