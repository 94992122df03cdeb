# Slow and stalled disks under prepared searches

**Problem.** On 24 machines, one disk at 125 MiB/s made a prepared search of `local://` files take 128 s instead of 12, and no plan adapted. A member's speed omitted its waits
for blocks. Even a member that was marked slow kept its column groups, because only it had their blocks.

**Question for machines.** One machine has no separate disks, and its traffic is free. Does one slow disk cost at most 1.25x from the second search on, and does it get its work back?

**Answer.** It costs 1.15x to 1.18x, and the second search after its recovery has the original layout.

## Design

| Rule | Reason |
|---|---|
| The part of their time in which tasks do not wait for blocks is a second measure of speed. Below a quarter of the peers' median, the member is marked slow | The existing mark already moves its rows where they can move, and exempts it from merging and scoring |
| The evidence is four samples of 1 s, and one task fills at most its thread's part of one | One stall is no slow disk. Four seconds are about what the move costs |
| A task without disk reads has an eighth of the weight | A slow disk with 5% of a pass cost 1.5x, where the mark costs 1.2x |
| Waits for peers, for input, and for blocks that then stay in memory do not count | They are another member's fault, or happen once |
| Peers offer their lowest sample of 5 minutes as the reference | Where all disks are slow, members begin and end their waits at different times |
| The worker remembers the mark until a probe reads three times as fast, or for 10 minutes. A probe takes 0.25 s, at most every 5 s | Without its groups it reads nothing, and would appear fast in every second search |
| A search counts a slow holder's groups by rows, unless they have second holders | Each member builds 1/24 of them from its own files, no block moves, and the slow member's part fits in its memory. It keeps its blocks, so its recovery builds nothing |

These were rejected by reasoning, without a trial:

| Option | Why not |
|---|---|
| Deal out the groups by a speed that includes the waits | The waits depend on the groups: a few fit in memory. So the layouts would alternate |
| Let other holders fetch the groups | Ten holders would each receive 500 MB, at about 100 MB/s, and need the room. It would save about 1 s in each later search |
| End the mark only by time | Each attempt costs a search 4 s, and a recovered disk would idle until then |

## Measurements

48M x 2,000 realistic rows in `local://` files, prepared on 24 machines of 2 cores and 8 GiB, with `euclidean` and six passes. The client's seconds of consecutive searches. All gave the digest `18b37dee`.
These runs preceded the separation of the two speeds. [The final build ran beside release 0.6.0](first-search-on-machines.md#a-slow-disk).

| Build and memory | Healthy | One disk at 125 MiB/s | After its recovery |
|---|---|---|---|
| All tasks have one weight. The member is never marked, as in 0.6.0 | 10.6, 10.6, 10.8 | 16.6, 16.3, 16.0, 14.8 | 10.5, 10.5, 10.7 |
| With the weight of an eighth | 10.0, 10.0 | 14.1, **11.5, 11.8, 11.8** | 12.0, 9.9, 9.8 |
| One weight, and `--memory-limit 4GiB`, so that about half of the blocks come from the disk | 16.9 just after a restart, with levels of 1.7 | 19.8, 13.5, 13.1, with levels of 2.0 | |

The first slow search read 10 GB of input and wrote 4 GB of blocks. Later ones read none, and sent 1.6 GB instead of 0.9. I expected the default memory to show the 10x of the original run,
but it held 95% of the blocks. That is how I found the need for the weight.

Four workers on one loaded machine, with 700,000 x 512 and one cache disk at 16 MB/s, in alternating runs. A healthy search took 0.6 to 1.3 s.

| Build | First search | Second | Third |
|---|---|---|---|
| 0.6.0 | 9.7, 11.6, 11.7 | 9.7, 11.5, 11.6 | 9.7, 11.6, 11.6 |
| Now | 8.5, 6.6, 8.8 | 2.6, 1.8, 2.5 | 2.3, 0.6, 2.2 |

The third search stays slow where the slow member is the root. It then reads its own rows in each search, presumably because the output's memory displaces them at a limit of 192 MiB.

Each change by itself, in the simulator, for three passes of 34 s on `local://` files without second copies:

| Fault | Marked slow, but keeps its groups | Also counted by rows |
|---|---|---|
| One of 24 disks makes its tasks 20x slower: first and second search | Over 400 s each | 39.6, 38.2 |
| One of 12 processors is 10x slower | 330 | 51.8 |

With shared files those two searches take 36.5 and 34.6 s, and with replicas 40.8 and 38.4.

**What failed.** At first the waits scaled the existing speed, which needed no new field. Then [waits on most disks hid a slow processor](bugs/disk-waits-hide-slow-processor.md).

## A stalled read

Repeating a running task elsewhere was not built. The stalled threads also merge and score that member's tiles, and the next step waits for their current shards, so a second sum
would not end the wait. The read itself must give up. It did so after 10 s, and the member then binned its input. The timeout is now eight times the slowest of the last 64 batches of reads,
between 1 and 10 s, so a disk that is always slow keeps its blocks. No sum is ever doubled.

With shared files on four workers, a stall of 8 s made searches of about 1.2 s take 10.1, 9.4 and 9.9 s. They now take 2.1, 2.1 and 2.7 s, and read 0.6 GB of input.

`prepare`, and searches of `local://` files, keep the 10 s: their files are usually on the same disk, and a second holder cannot build a block that it has promised to send.

Thieves already paid nothing extra for a task whose blocks they have, and a holder already started no more tasks than threads while those were slow. Neither rule changed.

## A power loss after `prepare`

[A power loss](blocks-on-machines.md) 30 s after `prepare` dropped a fifth of the blocks, which only another `prepare` returns to their holders. Searches that fetch them would need
room and half a minute, and earlier [fetched in every level](block-room.md) where room was short. So the loss is prevented instead: when `prepare` ends, each worker syncs its files in the background.
On one machine, 243 MiB of blocks were still dirty 3 s after `prepare`, and now none is after 1 s, in three runs each. No power loss was repeated.

## Limits

- A power loss during `prepare` still leaves groups that are counted by rows until the next one.
- Waits that lengthen a member's tasks by less than 3/8, or a disk of over a quarter of the speed, move nothing between searches.
- A row group of w members leaves the slow one 1/w of its groups' cells. If those exceed its memory, a disk that is over w times too slow still sets the time. At width 1, rows without a replica cannot move.
- Where all disks are slow and only a few members' blocks exceed their memory, those are marked. The others may then overflow too, which ends the mark for 5 minutes. This was not measured.
- The mark ignores the cluster's size and room. A tester's two workers, with shared files and room for 70% of the blocks each, gained nothing from it: the other one read 270 MB of input in each search, instead of 38 to 190.
- Jobs without a manifest ignore the mark, unless they prepare or read CSV. At first it excluded the worker from all jobs, which that tester found too. Those with a manifest omit it even for other inputs.
- A restarted worker forgets the mark, and fills its memory from the slow disk before its waits count.
- Waits for input files and for writes mark nobody. At full size, no member was marked in five searches.
