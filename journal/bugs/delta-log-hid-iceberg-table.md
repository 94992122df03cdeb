# An old Delta log hid the Iceberg table in its directory

**Found by** an independent tester (`stale_delta_log_hides_iceberg_table`): the 1,000 rows from before a migration, instead of 2,600.

**Cause.** `_delta_log` decided the format.

**Fix.** Both are resolved, and must have the same files, deletes and column names. A `version` or an `id` chooses one. With UniForm enabled, Delta is the
source by that protocol, and its Iceberg metadata may lag. Comparing times was rejected, because a copy changes them and either side may have diverged.

**Test.** `test_directory_with_two_formats_is_read_only_if_they_agree`.

**Cost.** One more listing for each Delta table. A table that another tool converts is refused while the conversion lags.
