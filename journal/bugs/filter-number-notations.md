# `amount > 10k` ordered numbers by their bytes

Found by an independent tester (`filter_orders_numbers_by_bytes`).

**How it showed.** `--filter 'amount > 1_000'` on an integer column kept 5 and dropped 1500, with exit code 0.

**Cause.** The operand is a string. Ordering was refused only if the string was a number in a format that the CSV reader knows.

**Fix.** From reader version 6, a cell that is a number cannot be ordered against a string that has a digit before any letter, unless the column is declared as text.
That needs no list of notations. `amount != 1,500` still keeps 1500, as a misspelled category does: a rule on equal digits would refuse the range `1-5` beside the code `15`.

**Test.** `test_refuses_ordering_of_numbers_by_other_notation`.
