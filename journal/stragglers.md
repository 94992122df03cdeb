# Stragglers and cold starts

[Membership within a step](membership-within-a-step.md) has replaced the eviction for slow tasks.

**Problem.** In release 0.2.0, a worker that stalled in bursts made a job 4x slower, one with 20 Mbit/s was evicted three
times, and a pause just after the first plan cost 13 s. The target is 4 s lost.

| Fault | Evidence now used | Seconds lost by 49 simulated members |
|---|---|---|
| A pause | Silence, checked at each tick instead of each heartbeat | 3.0 to 3.3 |
| A pause before the first message | Heartbeats spread which members anyone has heard. A shorter timeout for every new connection would evict healthy members in a cold start | 3.6 to 3.7 |
| A pause before the first poll | The poll ends 3 s after its last reply, if few are missing. With 600 workers it would have waited 21 s | 3.4 |
| Stopped for 2.25 s of every 2.5 s | Peers add up the interruptions. The worker itself could only notice after its second one | 3.5 to 3.6 |
| 10x slower tasks | Task times of equal tiles | 2.4 to 2.9 |
| Little bandwidth | The next announced message takes 2 s at several peers | 3.0 to 3.2 |

On 25 machines, where a job took 44.3 s and the loss of one member's cores alone costs about 2 s, single runs took 48.4 s with
bursts, 50.3 s with a 10x slower worker (before the last fix below), and 50.4 s with two workers paused near the end.

## What failed

- **Stealing hid a 10x slower member**, which still had to merge. We first gave shared tiles the time of recent whole ones.
  On real machines a healthy member was then evicted in both of two runs, probably because tiles differ in cost. Now only
  whole tiles are compared, and a twelfth of the tiles is never stolen. Five further runs evicted no healthy member.
- With only those tiles, a true eviction took 6 s. So a member whose last whole tiles were 4x slow advertises no backlog.
- **Queueing time is no evidence of low bandwidth.** Under credits, the sender with the least bandwidth queues a whole
  window even if it is 1% slower, so one member after another would be evicted. We found this by reasoning.

## A cold start of 1,000 workers

The run of 0.2.0 spent 11 s until its first plan and 15 s until a second. We did not repeat it, so the causes are inferred.

| Delay | Probable cause | Change |
|---|---|---|
| 11 s | The one-core proposer opened 1,000 tunnels and made 2,000 TLS handshakes | It polls one relay in each grid row, on connections that the job needs anyway. Of 400 simulated workers, none contacts more than 40 |
| 15 s | The timeout for a first contact, 12 s, and a poll. One slow connection among 31,000 pairs sufficed | 24 s at that size, if the peer has reached any other member. A worker that lacks the plan asks its first neighbor for it |

The manifest is no suspect: it passes through a tree with a fan-out of at most 6. With connections that take up to 10 s to open,
the simulator starts with all workers in one epoch. That needed a poll that continues while replies still arrive: with a fixed
deadline, the second hop left out 82 of 196 workers. 1,000 processes on one machine, without TLS, finish validation 0.5 s after
their root learns of the job.
270 one-core machines counted after 2.8 s, in one epoch. About 30 of them had frozen a manifest just before.
From a cold start, 600 two-core machines counted after 2.6 s, and 1,000 one-core machines after 3.8 s.

## Brief slowdowns on 1,000 machines

With the speed check, two fault-free jobs on 1,000 one-core machines still marked 1 and 5 members slow, each after a second below a quarter of
the median. The member of the first job was healthy in the second. That job took 60.7 s against 56.0, with 29% more counting time and 48% more bytes,
although it had no manifest to load. One second is far less than an epoch costs at that size, so a member must now be slow for twice the epoch's cost:
about 1.3 s among 25 members and 6 s among 1,000. I do not know how long those slowdowns lasted, and the rule has not run at that size.

On 25 machines, a link of 20 Mbit/s now loses 9.5 s, and 12.9 beside small jobs, against 6 and 11 in release 0.4.0. The member takes 8 s to receive the manifest,
during which all others wait in the sample. The link check sees only peer messages, not that transfer.
