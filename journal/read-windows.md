# Windows of S3 row groups

**Problem.** Steps read one column of all of a member's rows after the other. The read pipeline merges what a twelfth of the cache holds, divided by the member's
row groups, so requests grew with the square of the files until each column chunk had its own. [The block loader](s3-ranges.md) avoided that only for a search with a manifest.

**Decision.** When a chunk is planned, and the pipeline would need at least four requests for the chunks that follow it in its row group, those become a window of up to
4 MiB. Its first read fetches all of it, and puts segments into the job's cache, which spills them. The row group's next window replaces it. So the disk holds 4 MiB for each
row group, not the input, and no step knows of it. Freezing, whose steps each read few columns, shares its windows among them.

| Option | Result |
|---|---|
| Load blocks in `prepare` too | Not built. Freezing has no edges yet, and `evaluate` and `init` need the values |
| Double the request after each sequential read, as kernels do | Not built. It needs no list of columns, but reads past the end of each holder's run |
| Windows for the reads of tiles | `evaluate` fell only from 71 to 39 requests for each of 48 files. Its joint check reads all columns within one task |
| Also for the reads within a task | Kept |
| Refuse a job without disk space | Not built. It reads the input a bounded number of times, and only its requests are small |

**Measurements.** Files of 200 rows x 2,000 features (1.8 MB) over HTTPS on loopback, one worker of 192 MiB, single runs. The machine was overloaded, so only counts are given.
Each command read the input 1.0 times before and after, except `evaluate`: 1.9 times before, and 2.0 after.

| Requests for each file | 10 files, before | 100 files, before | 10 files, after | 100 files, after |
|---|---|---|---|---|
| `prepare` | 13 | 98 | 13 | 3 |
| `manifest freeze` | 14 | 80 | 14 | 3 |
| `init` | 15 | 100 | 15 | 5 |
| `evaluate` | 26 | 197 | 26 | 13 |

**Sharing the disk with blocks.** If all blocks fit, windows take what those leave, but at least a sixteenth and at most half of the room. Otherwise they take half of the disk, and
the block loader does not run. I had expected that to suffice, but blocks take every byte that a window frees, and later passes had no room. Now such windows are always
written, and stay until the row group's next window replaces them, in any pass. With 64 MiB of memory and 6 MiB of disk for 38 MB in 24 files, that took a search with a
manifest from 59 to 36 requests for each file. A first search, with three passes, went from 63 to 70 requests and from 1.8 to 2.4 reads of the input: its windows still lose room
whenever one is smaller than the last. The cache would have to reserve disk space.

**Cost.** Bytes in windows are copied twice more, and may be written and read once. They may evict the blocks of finished jobs from a full disk. A byte that the cache loses is fetched twice.
