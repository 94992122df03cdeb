# Searches heal any layout of blocks

**Problem.** On 24 machines with little room, after an interrupted `prepare` and a power loss, every search read 64 GB of input, moved 3.5 GB of blocks, and stored
almost none. One machine shows the same: 4 workers, 80,000 x 1,280 in `local://` files, 140 MB of blocks, room for 1.15 copies, and one stripe lost in half of the
column groups. Three searches in a row, the last after a restart, in MB:

| Build | Input read | Blocks moved | Blocks written |
|---|---|---|---|
| Before | 220, 0, 202 | 6, 60, 14 | 12, 9, 14 |
| With stale blocks and released space | 207, 0, 99 | 6, 62, 42 | 75, 60, 58 |
| Also with exact coverage | 205, 0, 1 | 0, 0, 0 | 70, 0, 0 |

I expected the second row to be the fix. Room was only one cause: with it, plans alternated between two layouts.

| Cause | Rule |
|---|---|
| A segment mixes column groups, and one used block protected all | A job that lacked room leaves the unused blocks of its segments stale. They are evicted singly, after all else |
| A power loss drops table entries and keeps their directly written data, which was charged for ever | A starting worker releases that space |
| A poll counted a group's blocks in a stripe, whatever their rows and edges. A worker's own part of a stripe, or a sample, made a group look complete | A table entry has its rows and a 16-bit tag of its column's key. The proposer sends the job's tags, and a search of `local://` files counts only covered rows |
| A worker's own blocks hid a smaller set of held groups | They serve any plan, so they do not compete for the reported rectangle |

Deriving the useless blocks from the plan would free them one search earlier. But it misses other edges and other cuts, and a plan that falls back to rows would
destroy the prepared layout. Loading the manifest in each poll would give exact keys, but every worker would read it from the store within the poll's timeout.

**Cost.** 32 more bytes of memory and 12 of disk for each block. The proposer loads the manifest before the first plan, and polls and plans grow by 2 bytes a column.

**Limits.** Above 8,192 columns, or for a manifest over 1/64 of `--memory-limit`, a job has no tags, and blocks with other edges count. An incomplete group is counted
by rows until the next `prepare`, which costs its tables. Whether the causes on one machine were all of those on 24 was not measured.
