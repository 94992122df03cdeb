# Stripes and blocks

Release 0.5.0 cached a column's bins by shard, under a key with the filter and the label. A search with another filter read
its whole input again, and a changed shard copied the bins of the shards that it overlapped ([cache-affinity.md](cache-affinity.md)).

## Stripes

That entry rejected fixed cuts, because each cut made a shard. Now a shard is a list of pieces, one for each stripe, and only
a block's lookup is paid for each.

| Option | Outcome |
|---|---|
| Cut large files at row groups | Not built. An inventory has no row groups, and a planner cannot read the footers of `local://` files. Adjacent missing stripes are one read, so only a shard's bounds cost anything, as before. Multiples of 2^18 are bounds of row groups of 2^18 or 2^20 rows |
| Fill each stripe with the next small files | Rejected on paper: one new file shifts all later stripes |
| Split recursively at the file with the least hash of its URI | Chosen. 200,000 files of 20,000 rows give stripes of over 131,072 rows on average. In 100 random layouts, one changed file changed at most 6 |
| Group before pruning | At first not built. Instead a directory or partition with 32,768 rows shares no stripe, so a filter that prunes others finds its blocks. [Smaller partitions](bugs/pruned-stripes.md) needed it after all |

The price is granularity: a changed file of 3,000 rows makes its whole stripe be read, where 0.5.0 read only the file. Five
tests of reuse had such files, and now have a stripe for each. A shard that cuts a stripe takes its rows from the stripe's
block. If there is none, it writes a block of its own rows, which only the same cut finds again.

## Invalid and skipped cells

I first meant to read every row of a block, and to fall back to the filtered read after an error. But a filtered read skips row
groups, so that would have slowed selective first searches, and needed a second path for errors. Instead the read is
unchanged, and records the rows that it ignored or skipped. The block lists them. A job that counts one repeats the read from
the input, which gives the usual refusal or a better block. `prepare` skips no row group of a stripe with counted rows.

Such blocks have their own key, so a member without classes knows from its index that the others are complete. Freezing
masks filtered values, so under a filter its blocks serve only the same filter and label.

Keys have the rules of one column. The job's digest of all rules would have discarded every block when a filter column got a
type. A partition column's key has the inventory, because its checks depend on all directories. At first the treatment's rules
had it too, which would have discarded all blocks each night if the files are partitioned by treatment.

## What a new filter adds

Label, treatment and filter columns are still read from the input. For 24M x 60 that took 0.3 s on two threads, 25 core-ns a
row, or 0.04 ns a cell at 600 columns. It was 14 MB of 5.6 GB for 3M x 600. So they are not stored.

## Does a first search write?

It writes what 0.5.0 cached: everything if the bins fit in memory or another pass follows. In a profile, checksums and copies to
the page cache were about 2% of such a search, besides page faults. Two pairs with and without a disk were within their noise (25.6 against
18.6, and 17.6 against 18.1 CPU s). Writing in the second search would add the same time to one that is half as long. A
single pass whose bins exceed memory writes only a marker for each stripe, and the next search that finds it writes the blocks.

Realistic rows with a stored manifest, level by level, one worker with two threads on a busy Ice Lake, with equal policies:

| CPU seconds | 0.5.0 | Blocks, with that day's other changes |
|---|---|---|
| 3M x 600, 6 GiB: first search | 22.1, 19.5 | 17.5, 18.6 |
| Then another filter | 16.5, 20.5 | 9.7, 9.3 |
| 24M x 60, 1 GiB, blocks on disk: first search | 17.3, 19.9 | 20.5 |
| Then another filter | 18.7, 17.2 | 12.5 |

The rest is six passes of counting, which 0.5.0 also ran on cached bins. Blocks take 1.33 and 1.36 bytes a cell for these inputs.

Formatting a key with `{:.32}` measures the width of each character. With repeated lookups, keys cost up to 0.6 ns a cell
until they were concatenated.
