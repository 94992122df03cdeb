# The exported SQL owns its scan

**Problem.** A query over a user's view cannot see what DuckDB changed while reading: a directory's `A+` for the stored `"A "`, a misread decimal of over 38 digits,
`1.10` typed as a decimal. Release 0.5.0 serialized the view's plan inside the query, to find its files and read their footers. Every further operator (a copy, a
join, a long `IN` list) hid the files, and every repair refused valid views. It ended with three known wrong results and three false refusals.

**Decision.** There are two contracts. `--table` equals `apply` on the table's values, and knows nothing of files. `--input` writes its own `read_parquet`. The rules are
generated from an `SqlInput` (`render/sql_input.h`), which is all that they know of either.

## Who lists the files

| Option | Outcome |
|---|---|
| The query globs when it runs, and derives partition values in SQL | Not built. It would suit a directory that is refilled nightly, but repeats the listing, the recognition of tables and the typing of partitions in a second language, and those rules change with the reader version |
| The export lists and probes with the job's own reader, and the query names each file (chosen) | Partition texts and refusals are `apply`'s by construction. The query must notice changes |

To notice changes, the size and the modification time would be simplest, but would forbid rewriting `applicants.parquet` each night. So the query checks the types of the
used columns in `parquet_schema`, and globs for files that were not there at the export. The glob covers more than a listing reads, so it needs none of its rules, and may
fail for a file that `apply` would skip. DuckDB's `**` follows no links, so each level has its own pattern.

`parquet_schema` is a flat preorder list. Matching it by name took the nested field `previous.x` for the column `x`. The running balance of announced and listed children
gives each element's column.

## Files of different types

`union_by_name` would cast an integer code beside a float to a float, and a float32 beside a string to its shortest text, before the rules see them. So files are grouped by the types
of the used columns, each group is converted by itself, and the union follows. The text grows with the groups, so over 64 are refused.

## What was dropped for `--table`

The failure for `+` in the place of a filter's space, and for a zoned timestamp that equals a filter's operand. Both guessed at a file behind the table, and refused valid tables.
With `--input` the footer tells whether nanoseconds were lost, which also revealed that INT96 loses them: 0.5.0 did not check that.

## Declared types

A date format becomes a regular expression, because `strptime` accepts other field lengths than a job. Directories are passed as spelled, and the query applies the type, so a
stored cell and a directory share one conversion. The values of `in` that need no check of spellings form one `IN` list, and each other value keeps the test of `==`.

## Cost

Seconds in one run each, with 4 DuckDB threads at a load average of 47 on 32 cores. The query sums the leaves of a depth-6 tree.

| Files | Export | Query of `--input` | Query of `--table`, on a view |
|---|---|---|---|
| 300,000 rows x 20 features | 0.16 | 0.10 | 0.10 |
| 3M x 20 in 3,000 files | 0.91 | 1.46 | 0.68 |
| 100,000 x 1,000 in 100 files | 0.60 | 1.29 | 0.78 |

The difference grows with the footers, which the schema check reads once more.

## Limits

Until 0.7.0, a [rewritten file](bugs/sql-rewritten-file.md) was not compared with its partition directory again, nor its footer checked for a legacy calendar.
S3 is refused for `--input`, because the client may lack the workers' credentials, and DuckDB's extension for it was not available to test.
