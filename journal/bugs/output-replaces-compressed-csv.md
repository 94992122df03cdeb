# An output replaced CSV files that readers accept

**Found by** an independent tester (`output_replaces_readable_csv`). `--output` replaced `rows.txt.gz`, a `.csv` file with the header `{id},x`, and a `.txt` file with a title line.

**Cause.** The rule for [replaced files](../outputs.md) knew only `.csv` and `.tsv` before a compression, took each file that begins with `{` for JSON, and the first line for the header.

**Fix.** Each name with a compression's extension is data, because no command compresses its output. JSON needs a quote or `}` after the brace.

Under a name that readers take for CSV, title lines are skipped. An earlier query, page or bundle has delimiters in later lines too, so its first bytes exempt it.

**Limit.** Another job's text file with one column, or with spaces as delimiters, equals a note, and is replaced unless it is named `.csv` or `.tsv`.

**Test.** `test_no_output_replaces_file_of_another_job`.

**Cost.** A bundle that was named `x.gz` must be removed before it is exported again.
