# Shuffling blocks with little room

**Problem.** On 25 machines with 6.7 GB of `local://` blocks and a limit of 8.1 GB each, `prepare` after a first search stored 63% of the blocks, sent 234 GB
for 168 GB, and took 139 s. The next search fetched the missing 37% in every level: 38 s a level, against 5 s by rows.

## Causes and rules

| Cause | Rule |
|---|---|
| A search's segments mix all column groups, and exporting one block marked its segment as used, so none could be evicted | The plan names the groups that others hold. Their blocks are erased singly, before any segment: exported groups first, and second copies last |
| The tiles of second copies fell to the first holder, which fetched its unstored blocks again and read the stored ones | Second copies are a later step, of the last 20% of the groups. They come only from the first holder, and only with room |
| Plans and thieves took column groups whose blocks they could neither build nor keep | On `local://` files only `prepare` does that. A group without complete blocks has no holder, and is counted by rows |
| A slow member lost its groups, with their only blocks | It keeps them if it keeps its rows, which would take it as long. A later epoch moves no group away from its only copy |
| A fast member got up to three shares, whatever its room | A fetched group moves only to a holder with room |
| [Stored anchors](stored-anchors.md) came first, and took room from held blocks | They are erased last, for any other block. A second copy starts only if it has room beside them |
| Blocks were protected only once the job had asked for their stripe, so its first writes evicted held blocks | A member announces the stripes of its row group when it loads the job |

Erasing each block at its export would have been simpler, but a fast holder imports before its own blocks are exported, shared storage exports nothing,
and with room the source's copy repairs a lost holder. I did not add a price for fetching to the cost model: without room it recurs in each step, and
the estimate of 1.4 bytes a cell is too rough to predict room. The model charges the tables of the groups that are counted by rows instead.

I first blamed the 3 to 7 MB that a search still sent on partly stored groups. Requiring 97% of the rows and all columns did not remove them. Early eviction was the cause.

## Measurements

Four workers on one busy machine, 1M x 96 in local files, 137 MB of blocks that begin at their rows' members. One run each, so the CPU times are rough.

| Room, in copies | Unstored MB: before, after | `prepare` sent MB | Its CPU s | The next search sent MB of blocks |
|---|---|---|---|---|
| 0.7 | 45, 44 | 102, 102 | 1.32, 0.97 | 52, 0 |
| 1.15 | 80, 0 | 99, 102 | 0.75, 0.68 | 0 (by rows), 0 |
| 4 | 0, 0 | 204, 120 | 1.18, 0.69 | 0, 0 |

An export now allocates its reply once, which I did not measure by itself. Keeping a preparation out of the memory cache, whose page faults took 35% of a
core, was a mistake: on the cluster the next search then took 43 to 47 s, against 19 to 22 s with a warm cache.

## Limits

- A poll did not know the edges. [It now does](block-layouts.md), for searches of `local://` files.
- Without room for one copy, `prepare` still sends the blocks that it then discards.
- One copy at 2 to 3 core-ns a byte of tunnel, at each end, is a floor for the shuffle that no pipelining removes.
