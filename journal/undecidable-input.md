# Input that no reader can decide

**Problem.** Release 0.6.0 listed several ways to count wrong rows as limits in its manual. Each was to be refused where the program has evidence, or else shown to be undecidable.

Five had evidence that the program did not use: [hidden data files](bugs/hidden-data-files.md), [truncated CSV files](bugs/truncated-csv.md) beside complete ones,
[shuffled row numbers](bugs/csv-shuffled-row-numbers.md), [versions in a drafted job](bugs/draft-leaves-versions-undeclared.md), and
[two date formats](bugs/declared-date-readings.md). A refusal is never a wrong answer, so a pair below also needs its first situation to be ordinary use, which must succeed.

## A stopped worker's files

Worker A and the client have the volumes 0 and 1 on a local disk. Worker B is killed, and the job is submitted.

| B had | Right answer |
|---|---|
| The same files, or none | A's rows. A killed worker may cost only time |
| Also volume 2, or a later version of a file | More or other rows |

A, the client and the store hold the same bytes in both, and B sends nothing in either. Its lease shows that it existed, but not what it had.

| Option | Result |
|---|---|
| Refuse if a worker with a lease does not answer | Built. Both scripts (`k1_volume_of_stopped_worker_omitted`, `k2_stale_copy_counted`) then pass, and the first also with 3 s between the kill and the job. With 20 s the lease has expired, and it counts 2,000 of 3,000 rows again. 11 tests of `test_path_viewer.py` fail, among them all in which another worker adopts the job of a killed one. So it trades the recovery from a kill for a window of one lease |
| Wait until it answers or its lease expires | Not built. A killed worker never answers, so the job ends as it does now, only later |
| Wait for every worker that the pool ever had | Not built. No job would run after a machine is retired |
| Compare with earlier inventories of the path | Not built. A first job has none, and a deleted partition equals an absent volume |
| Publish each worker's files in its lease | Not built. A worker does not know the paths of future jobs. `local://` is that design, and requires the row count for this reason |

My first guess was that the lease is evidence. It only bounds when the two situations become equal.

The opposite error has the same form. An older file that only a peer has is a stale leftover, or part of a volume that the viewer lacks, and an empty directory is empty, or a mount point. There the
program has evidence that the rows may differ, so it refuses, and names the entry.

## Equal bytes

| Input | Ordinary reading | Other reading | What decides |
|---|---|---|---|
| `y,x` `1,10` `0,3`, each with a line end, beside any other files | Two rows | Cut before a third | `input.expected_row_count` |
| The same as the only file, without the last line end | A writer that omits it | Cut inside `0,30` | Nothing: the row count is equal |
| Two blocks of legacy or Hadoop LZ4, which end with a row | The whole stream | Cut before a third block | `input.expected_row_count` |
| Three complete parts, and no marker | The whole input | A writer has paused before the fourth | The same |
| `id,income` `A,10` `B,30` `C,20` | Three customers | Two, and their mean under the label `C` | `footer_line_count` or a filter |
| Below `id,home,car`, the line `key,house,car` | A row | A second header that shares one name | Separate files |
| `name,age,note` `Ann,35,900,` | A trailing delimiter | The row name `Ann`, and an empty `note` | `unnamed_field` |
| `A,"x` and `B,y"` on two lines | One row with a line break | Two rows with stray quotes | An export with quoting |
| `a.csv` and `a.parquet` with the same rows, or two CSV files with them in different orders | Two batches. Duplicate rows all count | An export beside its source | `input.expected_row_count`. Only the names, or a comparison of all cells, would show it. [A compressed copy](bugs/compressed-copies.md) is refused |
| A page, frame or file without a checksum that holds 11 | 11 | 10, and a flipped bit | A writer's checksums, or a replica |
| Two equal responses over plain HTTP | The object | The same corruption twice | `https://` |
| An INT64 column without Arrow's schema | Integers | Durations in an unknown unit | Writing the schema |
| Training on the texts `1.1`, `1.2`, and a batch with the float 1.1 | A rate | The version `1.10` | The type `text` |
| A policy of 0.4.1 with the missing value `999`, and the cell `999.000` | Trained with 999, so 999,000 is a value | Trained with `"999.000"` | Training again |

[declared-types.md](declared-types.md#cases-that-no-rule-decides) has the pairs in which the program refuses although one reading is valid.

## Variants of a clean file

After these changes, 67 respellings of one CSV file of 300 rows were run with a date filter and an infinite bound. 30 gave the clean file's policy, 19 changed a value on purpose and gave another, and 16 were
refused with the cause, one of them for the case of its names. Two gave another result without a message. Categories in Unicode's decomposed form are other bytes, as the manual says. A row of units was counted as filtered.
