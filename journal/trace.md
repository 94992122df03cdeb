# The trace

**Problem.** The run report had only task seconds, so a quarter of a pass was unexplained, and two hangs on 270 machines left
no evidence.

| Option | Verdict |
|---|---|
| Record on request, and send events up with each `Report` | The job record needs a key, the root holds all members' events, and a hung job yields nothing |
| Always record in each worker's memory, and collect on request (chosen) | A task costs three more uncontended locks. A killed worker's part is lost |

Waits are not events of their own. A thread's idle time is divided by the member's state meanwhile, so all activities add up
to the wall time. A wait inside a task is drawn at the task's beginning.

Dropping short events at a limit would hide exactly the many short waits that matter. So neighboring spans are summed by
activity instead, over intervals that double until the limit holds. At 1,000 members each gets 400 events.

The root's summary of each step, about 130 bytes, goes down with the next `Start`. Sending the table of workers too would take
100 KB for each of 1,000 members and each step, so another saver still leaves it empty.
