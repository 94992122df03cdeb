# Review of the checks against wrong results

The checks for confounding, miscounted rows and changed decisions were tried on 693 generated variations by a reviewer
who wrote none of them. Each ran the commands as a user would, from CSV and from Parquet where both apply.

| Variations | Count | Found |
|---|---|---|
| A ramp-up, or none, in 19 notations of time | 57 | Unix microseconds and nanoseconds were skipped as identifiers, and the false effect was certified |
| `init` on repeated customers and on ordinary tables | 72 | False refusals: a conversion's timestamp, codes within strata of 95% and 5%, an excluded offer amount |
| Diffuse confounding, or none: correlated, binary, sparse, text, 8 treatments, strata | 90 | None of 72 randomized inputs was refused. 14 of 18 confounded ones were |
| A category written in another way, in `apply` and SQL | 99 | No changed decision in `apply`. SQL missed `Y` for 1 |
| Batches of 0 to 5,000 rows, with and without drift | 135 | A batch of one stratum was refused. None of 108 ordinary batches was |
| Bundles, stores, inventories and policies of 0.3.0 and of this release | 52 | All bundles replay. An old policy's rounded operand was compared exactly, and selected 3,000 rows instead of 6,000 |
| S3 keys with both releases; DataFrame types | 32 | Nothing |
| One CSV file as spreadsheets and people save it, in training and in `apply` | 156 | No misread cell. `apply` decides a row of totals or units like any other |

Reading the code found three more. Reader version 3 made the partition value `null` missing, but the Delta and Iceberg
listings still accepted it as a string. Past 8 MiB of URIs, `verify` called later files a difference. And a unique text
that exists only for positive rows reached a label accuracy of only 75%, because each distinct text scored one half.

All of these are fixed, except for the four confounded inputs and the row of totals.

## A policy's long integer

A policy does not say whether `1234567890123456800` is exact or a rounded float64.

| Option | Result |
|---|---|
| Mark exact operands, as with `.0` | Not built: it changes the bytes of jobs with a bound such as 1700000000000000000 |
| Read a float64's shortest decimal as that float64 (chosen) | Another integer with that float64 is refused. If the operand was exact, `--filter` repeats it |

## What remains

| Input | Result | Why it stays |
|---|---|---|
| A ramp-up that only an unnamed column of unknown meaning reveals, or diffuse confounding in 450 evaluated rows | Certified, with the list of checked columns | [Valid input has the same rows](inferred-checks.md#what-cannot-be-told) |
| A repeated `device_id`, or an identifier above 2^53, whose treatment changes from row to row | Accepted | Neither rule of [repeated rows](repeated-rows.md) applies |
| A send time that the control lacks, 60 creatives of 3 offers in `init` | Refused, with the column and the remedy | The rows equal those of a real defect |
| A hand-written job with `North` and `NORTH`, or with `NA` and nulls | `run` accepts it, and `evaluate` needs `--distinct-spellings` | A job keeps its bytes. Accepting a column that has both would misroute inputs from two writers |
| A DataFrame with some of the training rows | `training_overlap` is `unknown`, without a warning | Every separate holdout would warn too |
| Integer codes, `Y` for `t`, translated booleans or a no-break space, in exported SQL | Other decisions, while `apply` refuses | Only the drift of a batch reveals them, and the query decides each row alone |
