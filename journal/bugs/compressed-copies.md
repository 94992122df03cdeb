# A compressed copy of a CSV file counted twice

**Found by** a review, as a suspicion. A directory with `a.csv` and `a.csv.gz`, as after `gzip -k`, gave twice the rows. So did one text in two codecs or compression levels.

**Cause.** The check for copies compared the stored bytes, while a reader sees the decoded ones.

**Fix.** The scan that counts a CSV file's rows also sums a checksum of each row and its offset from the first row, and of the column names. The sum does not depend on the blocks, which differ between
plain and compressed files. From reader version 6, two files with the same sum, row count and partition values are refused. It travels as the file's `partial_checksum`, so it also covers `local://` files on different workers.

| Rejected | Reason |
|---|---|
| Refuse `NAME.gz` beside `NAME` | Names decide nothing. It would miss a renamed copy, and refuse a rotated log |
| Decode both files again if their decoded sizes are equal | The pinning worker cannot read another's `local://` file, and would sample all files of a fixed-width export |
| Combine CRC-32s of the blocks | 200,000 files of one size would collide. With 64 bits, the chance of a false refusal among them is 10^-9 |

The first version used offsets in the file, and a tester found that a copy with a byte order mark then counted twice. Another found that a further blank line after the header still has that effect, which is open.

The same rows in another format or order [still count again](../undecidable-input.md#equal-bytes).

**Test.** `test_duplicate_files.py`.

**Cost.** One XXH3 for each row of the first scan.
