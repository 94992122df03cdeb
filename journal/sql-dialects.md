# SQL for PostgreSQL and Spark

**Problem.** The exported query was a syntax error outside DuckDB, so the deployed rule was a hand translation that no audit covered.

**Decision.** `policy_sql.cc` generates the tree, the strata, the cutoffs, the budgets and the test of absent categories for every engine. An `SqlDialect` supplies
names, literals, cell conversions and filters. PostgreSQL and Spark share one implementation, and differ in two tables of `sql_dialect.cc`.

| Option | Outcome |
|---|---|
| Transpile DuckDB's query | Not built. It relies on branches that only compile for one column type, on lambdas and on `HUGEINT` |
| Ask for the table's schema | Not built. The query would be shorter, and silently wrong after a column changed from float64 to float32 |
| Port every rule of filters and number texts | Not built. The engines print floats unlike `format_number`, and Spark's digits depend on the JDK |
| Branch on the cell's type, convert through text, and refuse the rest by name (chosen) | A subset, which [the manual](../docs/cli.md#postgresql-and-spark) lists |

DuckDB's text did not change: 400 policies of the test suite, with and without the checks, gave the same bytes or the same refusal as before.

## What the real engines showed

- The first fold of case used PostgreSQL's ICU collation, which conda-forge's build lacks. It now uses the database's locale, and fails for a non-ASCII text if that cannot fold.
- In Spark, `lower(upper(x))` missed `STRASSE` for `Straße`. The likely cause is the optimizer's removal of the inner call. A `replace` now separates the two.
- Spark 4.1 rejects `>>` in the test of absent categories, so it gets `shiftright`.
- The first test of respelled intervals excluded a bound such as `5e0`, as it must a category. Both engines then accepted a cell that `apply` refuses.

## Limits

Both engines get one nested `CASE` for any depth. Neither was timed on a large table or on a tree of many thousand leaves. The engines' tests take 97 s on 4 cores,
nearly all of it in Spark, and took 223 s at a load average of 48 on 24 cores.
