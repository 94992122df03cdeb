# The end of a prepared pass

**Questions that one machine cannot answer.** Its workers share their cores, so an idle worker speeds up the others, and traffic is free.

1. On 22 two-core machines at the full-size load, what do stored anchors and the new stealing rules gain?
2. What does one killed, paused or slow holder cost?
3. Why are second copies slow?

## Stealing

A thief without blocks took up to four whole tasks, although the victim compared only one with its own backlog. It assumed that building costs four times as much
as counting, fetched all [anchors](stored-anchors.md), and then kept the tile for later steps, even if it could not keep the blocks. So thieves were last.

| Rule | Reason |
|---|---|
| The victim compares finishing times, with both members' running tasks | Those are up to 2 s of a slow member or a thief |
| A task without blocks is cut by shards to a quarter of the thief's lead | Other thieves shorten the same lead. Each part costs a table and a merge, so none is planned below 0.1 s |
| A thief's parts start at that size, and then double | The cost of building depends on the input |
| A thief's parts begin with its own shards | Its later parts reuse their classes and orders |
| A holder starts no more tasks than threads while those would wait over 0.4 s | Started tasks cannot be stolen |
| A tile moves for later steps only if its holder lacks the blocks too | Otherwise the thief built them again in each step of a guess |

The simulator, with 44 members in two row groups and a job of 11.8 s at equal speeds. Means of four seeds, in seconds, before and after. Speeds vary by 12%
in the first two rows, and faults come at 1.5 to 9.9 s. Its thieves never paid for anchors.

| Building costs, and second copies | 4x, 3% | 4x, 20% | 10x, 3% | `local://` with replicas, 100% |
|---|---|---|---|---|
| No fault | 12.3, 12.2 | 11.9, 11.9 | 13.8, 12.6 | 12.1, 12.2 |
| Three members 1.6x to 2x slower | 14.0, 13.6 | 13.4, 13.1 | 16.2, 15.2 | 13.0, 13.1 |
| One killed | 12.7, 12.6 | 12.6, 12.5 | 15.5, 14.7 | 13.4, 13.5 |
| One paused | 13.5, 13.2 | 13.3, 13.1 | 15.5, 15.4 | 13.6, 13.6 |
| One 10x slower | 12.9, 12.7 | 12.7, 12.6 | 15.4, 14.8 | 13.3, 13.3 |

So the rules matter where building is dear. What remains is the building itself: a row group's threads are busy to the end.

## 22 machines

146M x 2,000 generated realistic rows, prepared with 20% of second copies, on Zen 3. Depth 4, so that each job has one pass. The builds alternated twice, and each restart
was followed by a search that is not listed. Equal jobs had equal digests. The earlier build also lacks a better spread of the guess's candidates, so only passes are compared.

| | Before | After |
|---|---|---|
| Default job: seconds of the pass | 13.6, 11.9 | 12.0, 11.4, 10.4 |
| The pass less the median member's tasks | 1.6, 1.2 | 0.7, 0.6, 0.5 |
| MB that a member sent in the job | 170, 141 | 73, 71, 74 |
| A new filter: seconds of the pass | 17.5, 16.1 | 14.2, 13.2 |
| The pass less the median member's tasks | 2.7, 1.8 | 1.0, 0.7 |
| MB sent | 215, 212 | 76, 83 |

The anchors and the stealing rules were not timed apart on machines. On another cluster, whose members differed by 2x, all of them finished within 0.9 s of a pass of 13 or 15 s.

One fault, about 4 s into the pass, in one run each. The job took 15.2 to 18.6 s without faults, and 17.3 s just before.

| Holder | Job seconds | Pass seconds |
|---|---|---|
| Killed | 17.8 | 12.6 |
| Paused | 20.4 | 14.0 |
| Running a tenth of the time | 18.7 | 12.8 |

`local://` files did not run on machines. `bench/churn.py --input replicas --prepare 100` with 3M x 300 on one overloaded machine took 1.3 s, 2.7 s with a killed holder, and 2.6 s with a slow one.
That job is shorter than the time in which a slow member is detected.

## Second copies

Second holders fetched 3.4 GB each from the first holders, at 100 MB/s in the median and 30 for the slowest. That took 110 s after 65 s for the blocks.
A second holder that can read the rows now builds its copy: 13 s after 72 s, on the slower cluster. Only blocks of `local://` files are still fetched.

## A slow member in `prepare`

At full size the median member needed 62 s, and one with a slow disk 241. Waiting for a disk does not lower a member's speed, so no plan helped it.
An idle member of its row group now takes a whole column group, if the holder needs two such tasks and a failure timeout more. The thief keeps the blocks,
so later plans make it the holder, and the slow machine has fewer groups in every search. Second copies are stolen in the same way.

| Rule | Reason |
|---|---|
| A thief takes no more groups than the plan has given it second copies | That is its spare room. Without any, `prepare` waits as before, and stores every block |
| It must have built blocks in this step | Otherwise all would take from a replaced worker, which `prepare` is meant to fill |
| A plan undoes moves that build more blocks and leave the last holder as late | The next search would have returned some groups to the slow member, for no gain |

In the simulator, 21 members took 61.9 s. With one whose tasks take four times as long, they took 244.7 s without stealing, and 66.8 s with it.
Four real workers on a loaded machine, one of which ran 30% of the time, prepared 3M x 600 in 13.4 s before and 10.4 s after, in one run each. The next search took 5.2 and 7.1 s, at full speed.

## What failed, or was not built

- Running the tiles with second copies last, so that more remain to be stolen, changed the simulated times by -2% to +2%.
- Smaller margins between the members' backlogs, which age with their heartbeats, gained under 0.5%, and cost a job with a slow member 0.2 s.
- Sending a slow holder the blocks that others build for it in `prepare` costs it about as much as building them.
- A duplicate of a running task would help only a member that stops in the last second. Two sums of the same rows would also have to be told apart at the merger.

## Limits

- Row groups do not help each other. A lost holder's blocks are built by its own group, which at ten times the cost is 1.25x.
- A holder of `local://` blocks can shed only its second copies, so one at half speed with 20% of them takes 1.7x. Its loss stops the job unless its files have replicas,
  because labels are not in blocks. If those replicas are in another row group, its rows move there and are built again.
