# Exported SQL checks the stability indices

**Problem.** `apply` refuses severe drift, and the query, which "equals `apply` or fails", did not ([the bug](bugs/sql-changed-unit.md)).

| Option | Outcome |
|---|---|
| Compare each cell with the training range | Not built. A policy has no ranges, and `apply` has no such rule, so the two would still differ |
| Only the index of the leaves | Not built. A score that only a cutoff or a budget reads changes no leaf |
| One subquery for each distribution | Not built. Spark has no materialized CTE, so it would read the table for each |
| One `GROUP BY` over all distributions (chosen) | The leaves' table gives each row one cell for each distribution, and the rest works on those few groups |

`list_training_distributions` gives both `apply` and the query their training counts, with weights and their rounding. Only the formula exists twice.
The test bisects a shift until the query begins to fail, and requires `apply` to accept just below and to refuse just above, with the same limit,
for leaves, strata, cutoffs, budgets and weights. The engines' logarithms may differ in the last bit, so an index within rounding of its limit may get either verdict.
The check of absent categories is an operand of this one, because an engine may evaluate two conjuncts in any order, and `apply` names the category first.

## Cost

Seconds for 3M rows of 20 features and a numeric tree of 127 nodes, with 4 DuckDB threads at a load average of 76 on 32 cores, in three alternating runs.

| The outer query reads | 0.6.0 | Now | Now, with `--allow-drift` |
|---|---|---|---|
| The leaf | 0.32, 0.30, 0.26 | 0.72, 0.66, 0.63 | 0.25, 0.32, 0.37 |
| All columns | 0.89, 0.70, 1.04 | 1.11, 0.95, 0.86 | 0.74, 0.89, 0.95 |

Spark reads the table and plans the tree once more: the test with a tree of depth 20 took 35 s instead of 17 s, in single runs at a load average of about 70.

## What no query can notice

**A changed unit in a few rows.** One applicant has `income` = 60. If that is 60,000 in thousands, the bonus is right. If it is 60 dollars, it is wrong. The cell, its type and the policy
are the same, so `apply` and the query must treat both alike. The same holds for a new category that may be an old one's new code. Only many rows tell the two apart.

**What DuckDB changed while it filled a table.** Take two directories `grade=A+`. The file in one stores `"A "`, as Iceberg writes it, and that in the other `"A+"`.
`CREATE TABLE offers AS FROM 'offers/*/*.parquet'` gives the same table for both, with `"A+"`, and `apply` rightly gives the two different leaves (`test_reads_directory_with_plus_sign`).
A query of the table is right for one at most, and failing for both would refuse every table with the grade `A+`. A decimal of over 38 digits is likewise a plain `DOUBLE` in the copy.
For views, 0.5.0 [tried to find the files](sql-scan.md), and stayed wrong. `--input` is exact for both.

The tester's `k4_table_query_on_encoded_partition` now passes, but only because its misread quarter of the rows gives an index of 0.272 against a limit of 0.251. That is no fix:
`test_table_query_on_copy_of_encoded_partition_equals_apply_on_its_files` still fails, as expected.
