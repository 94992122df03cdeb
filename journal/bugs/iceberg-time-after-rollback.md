# After a rollback and an expiry, `time` selected a snapshot that was not current

**Found by** an independent tester (`iceberg_time_selects_wrong_snapshot`): 2,000 rows instead of a refusal. The tester also saw refusals of retained snapshots.

**Cause.** PyIceberg removes an expired snapshot from the middle of `snapshot-log`. The reader looked for signs of such a gap, and took a rollback for a sign of none.

**Fix.** An entry now needs evidence that it was still current: the next entry commits its child, `metadata-log` has no update up to the selected time, or
the sequence numbers show that nothing has expired. The second also accepts a retained snapshot whose successor has expired.

**Test.** `test_time_never_selects_a_snapshot_that_was_not_current`, on seeded histories with rollbacks.

**Cost.** In a table with expired snapshots, the interval before a rollback is refused once `metadata-log` no longer covers it, although Java's writers leave no gaps.
