# `score > -inf` removed every negative number

**Found by** an independent tester of the clients (`infinite_filter_bound_drops_rows`). `apply` kept 3,339 of 6,000 rows, and `score < inf` kept
6,000 rows of a Parquet file and 5,400 of the same rows in CSV.

**Cause.** JSON has no infinite number, so the bound was a string. The guard against numbers in strings looked for a digit, and the texts were compared in byte order.

**Fix.** From reader version 6, `parse_job` makes an ordering of an undeclared column by such a string numeric, so the reader, pruning and the SQL dialects need no case
for it. A column of the type `number` takes it with any operator. An undeclared equality stays text, because `Infinity` may be a card's name, and follows the
rule for other spellings of a number: a Parquet float equals it, and `Inf` in CSV is refused.

A job that cites an inventory of an earlier reader version is refused unless it declares the type, because its bundle would replay the byte order.

**Rejected.** A refusal that asks for a finite bound. `<= inf` has no finite equivalent, and a loop over bands gives such bounds without the user's choice.

**Test.** `test_infinite_filters.py`, and `infinite bounds` in `test_sql_dialects.py`.

**Cost.** Such a policy now records `"number": "-Infinity"`, and has other rows than release 0.6.0 gave it.
