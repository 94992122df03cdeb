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

## First findings

The first version booked each step's last task as a wait for peers, because the step ended before the task had returned.

On 25 machines with generated rows, a step ends 3 to 30 ms after its slowest member's counting, and `Start` reaches all members
in under 10 ms. With worker-local files and a page cache that had just been dropped, single machines delayed `Start` and small partial
sums by 100 to 300 ms while all threads were idle, which cost 3 s before the pass. Two workers with local files on one machine showed
no such delay, so the suspect is the virtual machines' network device. A worker now logs when its event loop is the cause.
