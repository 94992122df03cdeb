# An output replaced CSV files that readers accept

**Found by** an independent tester (`output_replaces_readable_csv`). `--output rows.txt.gz` and `--output braces.csv` replaced the data.

**Cause.** The rule for [replaced files](../outputs.md) knew only `.csv` and `.tsv` before a compression, and took each file that begins with `{` for JSON.

**Fix.** Each name with a compression's extension is data, because no command compresses its output. JSON needs a quote or `}` after the brace.

**Limit.** Another job's `.txt` or `.dat` file whose first line is a title is still replaced. Later lines would not tell it from an earlier SQL or HTML output.

**Test.** `test_no_output_replaces_file_of_another_job`, whose case `title.txt` is an expected failure.

**Cost.** A bundle that was named `x.gz` must be removed before it is exported again.
