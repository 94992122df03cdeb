# Stored anchors

**Problem.** A holder needs the [fingerprint](fingerprint.md) anchor of each row of its row group, 2 bytes each, for any column whose sum it has not stored.
At [full size](full-size.md) a new filter's pass began with 3 s in which each holder received 300 MB. In the default job, each thief without blocks fetched the same.

## Options

Only the chosen one was built, so the other figures are estimates.

| Option | Traffic of a new filter | Why not |
|---|---|---|
| Send the anchors during the guess | Unchanged | The guess should lose its idle time, and requests end with their step |
| 4 or 8 bits, beside the class that the holder knows | 75 or 150 MB | One swap in 16 or 256 is missed. With few distinct anchors, a whole shuffle can be |
| Correct stored sums by the excluded rows | In proportion to those | No gain for a label, or for a filter that keeps half of the rows |
| Send the sums with a stolen task | Unchanged | Helps only thieves |
| Hash the root histogram, and bind only a sample of the rows to anchors | A sixteenth | It would also save the CPU time of the sums. But it misses most local swaps, and score columns, fixed splits and kept histograms need a second path |
| **Store the anchors without the row's group** | None | 2 bytes on disk for each row and holder: 1.6% at full size |

The definition did not change, because it adds the class and the stratum after the hash. A block has 0 for the rows that its job filtered, whose cells may be invalid.
A job that counts such a row fetches the shard's anchors, and adds them to the block. So `prepare` without a filter serves every search.
The holder has the classes anyway, for counting. Jobs with amounts hash those into the anchor, and still fetch it.

## Result

[The end of a prepared pass](pass-tail.md) has the runs, which include its stealing rules. On 22 machines a search with a new filter sent 76 and 83 MB from each,
against 212 and 215 at depth 4, and 117 against 400 at depth 6. That is as much as a repeated search sends.

**Left.** Anchors do not yield to held blocks. With 24 columns for each holder they took 7% of a disk, so one block in 380 stayed unstored at a room of 1.15 copies.
The documented room now includes them. The sums themselves still make the pass of a new filter or label 1.15x to 1.3x as long. A feature list that omits an anchor column has other anchors, and fetches them once.
