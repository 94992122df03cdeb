# `list_delta_files` read another table's log

**Found by** an independent tester of the clients.

**How it showed.** For the directory `a%20b` beside a table `a b`, it returned paths that do not exist. Without that sibling, it was refused.

**Cause.** deltalake 1.5 decodes the table's path twice when it reads the log. Passing a `file:` URI does not help.

**Fix.** If the real path has a percent escape, deltalake opens a temporary directory with symbolic links to the table's entries.
Tables on S3 are unchanged, and were not tested with such a prefix.

**Test.** `test_lists_table_whose_directory_has_percent_escape`.

**Cost.** One temporary link for each top-level entry of such a table.
