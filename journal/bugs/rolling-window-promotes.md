# A rolling window promoted a policy on its training rows

A known bug, which an independent tester showed (`k12_promotion_on_training_rows`).

**How it showed.** Nights 1 to 10 of a DataFrame showed an improvement of a policy that was fitted to noise in nights 0 to 9.

**Cause.** Only identical counts, or the same files, revealed training rows.

**Fix.** Means that are too close to those of training give `similar_counts`, which never promotes ([training overlap](../training-overlap.md)). Python warns of an improvement on unverified rows. A smaller overlap stays open.

**Tests.** `test_rolling_window_does_not_promote_overfitted_policy`, `test_python_client_warns_of_improvement_on_unverified_rows`.

**Cost.** None measured: it compares totals that the job has.
