# A truncated CSV file was counted as complete

**Found by** an independent tester (`k14_truncated_csv_counted`), from a limit in the manual. With one of three files cut to 0 bytes, or inside a last field, the jobs counted
2,000 and 2,500 of 3,000 rows.

**Cause.** Each file was judged alone, and alone both are valid.

**Fix.** From reader version 6, the inventory compares them. A `.csv` or `.tsv` file of 0 bytes is refused, because a writer of headers writes one for no rows too. So is a file that
ends inside a field, if at least as many end in a line end. A closing quote, a footer or the end of a compressed stream shows that a file is complete. `input.expected_row_count`
replaces both checks, as it does for an empty directory. The ending travels with a peer's inspection, and is no part of the inventory.

**Rejected.** Refusing every file without a final line end: RFC 4180 allows it, and a writer that omits it does so in all of its files.

**Limit.** See [what no reader can tell](../undecidable-input.md).

**Test.** `test_truncated_csv.py`.

**Cost.** One more byte is read of each uncompressed CSV file. Complete files of two writers, and the empty parts of a writer that omits their header, need the row count or an edit.
