# Task stealing

**Problem.** A machine's speed changes 2x within seconds, and each step ends with its slowest member, whose tasks took
1.15x to 1.7x the median's on 600 machines. [Moving rows](load-balancing.md) cannot follow that. With one long pass it also
discards routing and row sums: it made five useless epochs in one job on 25 machines.

The sections up to "Stealing whole tiles" describe release 0.3.0 (ce6b207).

## Where a stolen result goes

| Option | Cost for one column of 2M rows | Decision |
|---|---|---|
| Return it to the victim | About 0.6 MB, or 5 ms at each end, against 5 to 10 ms to compute it (estimated from 16 core-seconds a GB) | Only in a step's last credit window, or when the thief has no room to keep it, and only if computing takes longer than receiving |
| Add it to the thief's own partial sum | No traffic. It needs coverage by rows instead of slots, and tiles that the thief has not sent | Chosen. The victim gains one window later |
| Let victim and thief race | Impossible once a result is inside the thief's sum | Not built. Every tile waits for the thief's own rows anyway |

## 25 two-core machines

`loans`, 6.67M x 2,000 a worker, cold. Each figure is one run, and equal runs differ by about 5%. All gave one digest.

| Design | Seconds | The pass: seconds, median and slowest tasks | Median GB sent |
|---|---|---|---|
| Moving rows by rate, on other machines and an earlier build | 50 | | |
| Any idle member steals from any neighbor (a4524e0). One healthy member was [evicted](stragglers.md) | 49.0 | 42.6, 36.5, 39.0 | 1.37 |
| A thief opens another shard only after 0.75 s of idling, and a victim takes on thieves one by one | 44.3 | 37.8, 32.3, 35.9 | 1.14 |
| The same with twice the credit window | 46.3 | 39.8, 32.2, 36.8 | 1.14 |

The wrong guess was that an idle member's time is free. Members idle in many short waits, and each wait opened a shard:
0.3 core-seconds for its routing, and 16 MB of row sums to return. That cost about as much as the stolen tasks. A larger
window gained nothing: the slowest member falls further behind before anyone helps, and the step's end waits for it.

## The simulator

Seconds lost in two steps of 10 s, with one of 25 members at half speed. No stealing would lose 20, and perfect balance 0.4.
Opening a shard is free here.

| Change, in order | Lost |
|---|---|
| First version | 2.8 |
| Known thieves continue until the backlog is 0.13 s | 2.4 |
| Return tasks from near the front of the victim's window, for earlier relief (rejected) | 3.7 |
| Four instead of eight started tasks for each thread | 2.0 |
| Up to 12 thieves instead of 6 in steps without shard state | 1.6 |
| The idling rule above | 3.4 |
| No idling rule for a thief that has finished, and as many thieves as a fifth of the backlog pays for | 3.0 |
| No idling rule for a thief's first shard | 1.4 |

## 270 one-core machines

With all changes above and 4M x 2,000 a worker, one run took 80.9 s in one epoch. The pass took 65.5 s, and its median and
slowest tasks 48.9 and 56.0 s. Two further runs exceeded their limits of 90 and 100 s, and their logs were lost. Both had twice
the machines' memory as their limit, and began 5 s into a restart of all workers. Workers join only between steps, so the pass
may have lacked members. The same restart in the simulator, and the second run's three pauses among 100 processes, did not hang.

## The bottleneck of release 0.3.0

The pass still takes 5.5 s longer than its median tasks on 25 machines, and 17 s on 270.
Sending and merging take about 40% of a machine and cannot be stolen.
The slowest member ends up to one window behind, where results must be returned. A window that shrinks toward the end might
help, but two merge stages need a part of it. Steps under a second, and steps of one tile, are not balanced.

At full size the pass exceeds its median tasks by 12 to 14 s on 600 machines, and by 25 to 53 s on 1,000. One pass sends twice
the bytes of six screened levels. A machine spends 23% of it on increments, 13% on binning, 6% on the Rice code, 5% on generating
rows, and about 25% in the kernel and the tunnel. Fewer bytes for each row are therefore the next gain.

Healthy but overloaded members are still evicted as slow: three of 1,000 in one run, and one or two of 25 beside 20 analysts.

Small jobs beside a large one are slower than in 0.2.0. A depth-3 job with a stored manifest takes 0.5 to 0.7 s on 25 idle
machines and 1.4 to 2.3 s during the pass, although its tasks take under 0.2 s on every worker. Each of its steps waits 0.1 to
0.6 s. The cause is not isolated: the suspects are the pass's longer tasks, which are not preempted, and its queued frames.

## Stealing whole tiles

With [teams](teams.md), a merger waits for rows instead of senders, so a thief sends its sum there directly. That deleted returned
results, held tiles, the limit on thieves and the estimates of receive and import times. A stolen task with all of its shards costs no further table.
The price is that thieves must be in the victim's grid row.

The simulator now charges for tables, for preparing a shard and for importing its state. Seconds for two passes on 25 members
without teams, which take 61 s at equal speeds, and with no other relief for slow members:

| Rule for a new thief | Speeds alternate | One member 2x slower | 10x slower |
|---|---|---|---|
| No stealing | 84 | 122 | Over 400 |
| As few shards as the lag pays for (2,000 tiles instead of 1,000) | 75 | 71 | 119 |
| As many shards as the backlog pays for, and earlier thieves steal whenever they lead | 66 | 68 | 106 |
| The same, but at most 2 thieves for each shard | 64 | 66 | 71 |
| The same, but the nth thief needs a delay of n^2 / 2 setups instead | 63 | 66 | 75 |

I first blamed the tables of partial tasks, and then tuned thresholds by factors of 2 without effect. The cause was the victim:
22 thieves each returned row sums to the one member that is slow to import them. With few direct thieves, the others steal from
those, and the imports run in parallel. The fixed limit of 2 lost 4 s in a step that fits in one window, where nobody is
idle before the end, so the last rule stayed. Without these costs, one half-speed member of 25 loses 0.8 s in 20 s, against 1.4 s before.

**Next bottleneck.** Grid rows do not help each other, and a thief opens shards only once it is idle, which a large window delays.
Steps of one tile are still not balanced.
