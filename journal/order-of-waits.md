# One order for the waits between jobs

## Problem

A search waits while another counts most of what it lacks. In release 0.6.0 it could wait for any claim that was "ready" on a worker, or else for a lower job id.
Readiness was that worker's opinion, but a job waits if any member says so. An independent tester saw three searches wait for each other for 170 s, in about one batch of 20.

## Options

| Option | Why not, or what it costs |
|---|---|
| Wait only for a lower id | Ids are random, so half of the jobs that arrive during a pass would count it again |
| Wait only for an earlier submission | Jobs of one batch reach a level in any order, and the earliest would count beside one that has already begun |
| Wait only for steps that count | Two steps that begin within one lookup round both count. The waiters of one job are released together, so that is the usual case |
| Send the root's verdict to the claims | Right, but it is already there: a further lookup round is that verdict |
| A deadline for waits | It hides the cycle, and ends useful waits at large sizes |
| **Rank by whether the root has repeated the lookup, then by priority and id** | Chosen |

None of the rejected options was built or timed.

## Why there is no cycle

A step that counts waits for nobody. A step in its first round leaves it without a pause, whatever it has seen. All others repeat their lookup, on every member,
and among those an edge leads only to a higher priority or a lower id. So the first of any set of waiting steps waits for none of the set.
A member's own answer no longer enters the claim, which is what makes the order independent of which jobs a worker runs.

## Progress

Each lookup was a task, and any task raised `activity_count`, so the three stalled jobs seemed to advance. Counting no lookup at all would make `run` give up
on a job that rightly waits for a long pass. A round now counts only if it finds a part, or if a preceding claim has started a task since the last round.
That time is passed along a chain of waits on the same worker. `progress.detail` names the wait.
