# Excel's Accounting zero was refused, with advice that the job rejects

**Found by** an independent tester who replayed other projects' bug reports (`accounting_zero_refused`). The outcome ` $-   ` was refused, and the message advised
`missing_values` or `categorical`, which an outcome cannot have.

**Cause.** A number needed a digit, and the message did not depend on the column's role.

**Fix.** From reader version 6, a dash with one of `number_symbols` is 0 in a numeric CSV column. A dash alone stays refused, because other writers mean a null by it. The message says for which
roles its remedies hold.

**Test.** `test_accounting_zero_gives_the_policy_of_the_plain_file` and `test_dash_without_symbol_is_no_zero`.

**Cost.** None for other cells.
