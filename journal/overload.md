# Many workers on each machine

**Question.** 1,008 workers of one thread on 24 two-core machines went through over 50 epochs and never finished. 64 workers on one core of one machine
keep their first plan, even with a failure timeout of 1 s. So what delays the messages on separate machines: the scheduler, the kernel's socket memory,
the network or the store? How many members should a machine have, and does the job then end in at most three epochs?

**Answer.** The handshakes of 10,000 connections on each machine started it, and copies of the plan kept it going. With 15 peers for each member, and timeouts that allow for shared cores,
the job takes one or two epochs. Two members for each core are about as fast as four.

## Setup

400M x 200 generated realistic rows (seed 77), `euclidean`, a stored manifest and no reuse. 24 virtual machines of 2 AMD EPYC cores and 8 GiB, with TLS, and MinIO on another. Each worker has one thread and 170 MiB.
Traffic passes through tunnels on the same cores. Some machines lost up to 39% of their time to their hosts, and the slowest machine decides each level, so differences of 15% are noise.
The tester's 192 workers took 72 s on other machines. Times are the client's, and all finished runs gave the digest `3abeb94fe9ba3135`.

## Causes

| Suspect | Measurement before the changes | Verdict |
|---|---|---|
| The scheduler alone | 64 workers on one core of one machine: one epoch | Wrong guess |
| Socket memory | At most 2,747 of 94,710 pages on one worker's machine, in two samples minutes after the start | Wrong guess, as far as sampled. The store's machine had 61,913 |
| Connections | 9,900 sockets on a machine. 218 members left 17 s after the start, before the first step had ended. With `--reduction-radix 6` and no other change: 3,700 sockets, one epoch, 120 s | The trigger |
| [Copies of plans](bugs/revived-epochs.md) | Batches of events took up to 94 s, and 1,008 workers began epoch 1 6,209 times | Why it never recovered |
| Judgments of slowness | 192 workers had 3 and 4 epochs, for "is slow" and "pauses often". With fewer links alone, a machine with 20% steal time lost five members in turn | A cause of its own |
| [Keep-alive](bugs/keep-alive-resets.md) | One reset in a run of 268 s | A rare cause |

## How many members

The old program, with only that many workers on each machine:

| Workers on a machine | 2 | 4 | 8 | 42, radix 6 |
|---|---|---|---|---|
| Seconds | 142 | 106 | 112, and twice unfinished after 85 and 150 | 120 |

Wrong guess: that one member for each core is the fastest. Its 8.3M rows' state exceeds its cache, and the last level takes 53 s instead of 33. So the default is two for each core, and more if the caches hold under 12 bytes a row.
One further run with 2 was cut off after 72 s, and one with 4 never started, both by mistakes of the script.

| Option | Verdict |
|---|---|
| The cores in the lease's name, so that the first poll is small | Not built. Release 0.6.0 could not parse it. With a poll of all 1,008, the first plan takes about 2 s |
| The kernel's boot id as the host | Not built. Clones of one snapshot may share it, and would then get four members in all. It only tells apart the core sets of one host name |
| Scaling the failure timeout by the members for each core | Not built. It would be 23 s here, and the stall timeout 8 minutes |
| A separate allowance of 0.05 s for each member of a core | Too little: 7 epochs |
| 0.15 s, at most one failure timeout (chosen) | A silent member is suspected after 7.2 s instead of 4.2 |
| 512 links for each core, or 20 peers | 268 s, in one run |
| 384, or 15 peers (chosen) | 198 and 157 s. The control thread still takes a quarter of a core |

An idle worker measured its memory every 20 ms, and 42 of them took 34% of a core. An idle one now waits up to 100 ms, which leaves 17 to 22%.

## Results

| Run | Program | Seconds | Epochs |
|---|---|---|---|
| 1,008, `--workers 1008` | Old | Unfinished after 150 | At least 10 |
| | Links, plans and speeds | 297 | 7 |
| | And the longer allowance, and shared pauses | 268 | 2: a reset |
| | Final | 198, 157 | 2, 1 |
| 1,008, default plan of 96 members | Before the last two changes | 117 | 2: a slow mark |
| | Final | 116, 118 | 2, 1 |
| 192, `--workers 192` | Before the last two changes | 118 | 1 |
| | Final | 110, 118 | 1, 1 |
| 192, default plan of 96 members | Before the last two changes | 135 | 1 |

So the default plan among 1,008 workers takes as long as 192 members, within the noise, and no less. All runs with 1,008 members were slower than the old program's one run with radix 6.
That was up to an hour earlier, and the two were not alternated, so the cause is unknown.

In one further run with 1,008 members, a paused member left the plan after 10.4 s, a killed one after 2.0 s, and the 42 of a machine that was cut off after 10.5 s. No other member left.

## Limits

One healthy member of the busiest machine still "did not answer" during the first handshakes of one run. A poll could wait longer for a member that most of its peers still hear, which was not tried.
Containers with addresses of their own count as separate hosts, and cgroup quotas are ignored. Slow senders that are the majority still stay in the plan.
