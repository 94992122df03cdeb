# `apply` wrote the partition key `2.0` as `2`

**Found by** an independent tester of the clients (`partition_key_loses_spelling`). A join of the decisions on that key found 3,000 of 6,000 rows.

**Cause.** Only a declared column kept its directory's spelling. A key got the category, which depends on the other directories of the batch.

**Fix.** From reader version 6, the sink of a key asks for the spelling. The same column is still normalized where it is a feature.

**Test.** `test_partition_key_is_copied_as_spelled`.

**Cost.** The keys `True`, `1e-07` and `nan` were `true`, `1e-7` and null, and are now as spelled too.
