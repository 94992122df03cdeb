# Dropped and renamed Iceberg columns

An independent tester of the clients trained a job on a column that its Iceberg table had dropped or renamed
(`iceberg_dropped_column_is_read`). The files keep the old name, `list_iceberg_files` checked only names that the schema
still has, and a job sees only paths.

The function now refuses files with a name that the schema lacks, unless the new argument `columns` lists the job's
columns, which it checks against the schema. Cost: callers with such a table must pass `columns`.

Test: `test_job_cannot_read_column_that_only_the_files_have`.
