# Cache keys come from the rules that a read uses

## Problem

An independent tester ran near-identical jobs after each other on release 0.6.0. One counted 344,260 rows instead of 224,091, and two
succeeded where a new worker refuses. All three had one cause: the reader asked `Settings` whatever it needed, and keys were separate lists of
what their author remembered it to ask. There were two such lists, one for all columns (`compute_cell_rules_digest`) and one for a single column.
`constraints` had been added to the reader's `is_value_column` and to neither.

## Options

| Option | Why not, or what it costs |
|---|---|
| Add the two columns to the list | The next role repeats the bug, and the two refusals stay hidden |
| Hash the whole job file | Safe, but no block would serve another filter, label or feature list, which is what `prepare` is for |
| One digest of the resolved rules of all columns | It needs a list of all names that the job mentions, which is the same list again. And with `"*"`, classes would still depend on the features |
| Raise the job's refusals before its first step | They depend on the files: an alias matters only in a CSV file, and an ambiguous directory only where no file stores the column. That would have refused jobs and replays that 0.6.0 accepts |
| **Resolve one value for each column, and give the reader nothing else** | Chosen |

## Design

`ColumnResolver` is the only part of a `Dataset` that holds the settings. It returns `ColumnRules`, which include the refusals that depend on other keys,
as the text that the refusal needs. Sources and sinks take that value, and `write_column_rules` encodes it through structured bindings, so a new member
does not compile until it is encoded. A job that would be refused therefore has other keys than any job that was not, finds nothing, reads, and is refused
exactly where a new worker refuses it.

A rule is resolved only where it can matter. `refuses_local_times` is set only for a table's timestamp columns, and the filter's comparisons
only for partition columns. Otherwise a filter on a feature would have changed the key of that feature's blocks.

The digest of the row classes encodes the columns that `classify_shard` prefetches, from the same list, and the strata and subject columns. Keys for other columns
add those columns' rules. That part is still a convention, which the test below checks.

Two things became more precise. Classes no longer depend on the feature list under `"*"`, and the blocks of a partition column no longer name the whole inventory.

## Old data

Blocks with arbitrary bins in filtered rows, and column sums, may have been stored under another job's key. They cannot be told from right ones.

| Data | What keeps it from being used |
|---|---|
| Blocks, orders, anchors and column sums on disk | Their segment files have another magic number, so a starting worker removes them |
| Objects of `prepare --output` | A row identity begins with a format, and their prefix is derived from it. So they are not even listed |
| Checkpoints | Their names already include the release |
| Histograms, classes and edges in memory | They end with the process |
| Stored results and manifests | Nothing: they are the user's. The changelog says which to compute again |

## The test

A cache keeps the first entry of a key, so two jobs with colliding keys show the collision whenever both run on the same workers, adjacent or not.
One sequence of n jobs thus compares all pairs of them, and costs n new workers for the expected outcomes (about 0.1 s each). Only a refused job stores nothing,
so the sequence is repeated in reverse, and again after a restart.

The first bug needs three keys at once: `"*"`, a filter and `constraints`. Pairs of keys on a plain job would miss it. So the base job already uses each rule that depends
on another key: `"*"`, a filter on a column that is no feature, an invalid cell in filtered rows, pruned partitions, an ambiguous directory, an optional column and a padded CSV name.
Neighbors cite one manifest, because freezing reads every column and so hides what blocks would skip.

On release 0.6.0, its CSV case alone shows all three bugs, and also evaluations with other results. With the fix, the 111 variations of that time and 1,800 of their 6,105 pairs
gave no other policy, fingerprint or state. One pair with two errors named the other error on a warm worker, so the test allows that for pairs. Each run takes 200 pairs,
and `EXACTSPLIT_SEED_COUNT` takes more.

## Suspicions that held

| Suspicion | Result |
|---|---|
| A kept parent with 64-bit counts meets children with 32-bit counts | On 4.5 billion generated rows and one worker of 28 GiB, a search of depth 3 reused the 4 histograms of one of depth 1, and a third reused all 16. Both had the nodes of a search without reuse |
| A damaged record of checksums makes an intact `local://` replica seem corrupt | The message appears under random damage to the cache directory. The worker removes the record and hashes the file again, so it costs an epoch, and no result differed. It is not fixed |
