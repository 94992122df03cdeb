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

## Checking the format, and scale

Perfetto's trace processor is in neither Debian 12 nor conda-forge, so **no trace has been opened in Perfetto itself**.
`bench/check_trace.py` applies the rules of its JSON importer instead, which we read in its tokenizer, parser and slice tracker.
Reading them and the collection again found three defects:

- A slice of no duration would be nested in its successor. Such slices are omitted.
- Times before the submission were clamped to 0, so a worker whose clock was behind lost slices. Its tracks now begin at 0.
- A worker that did not answer within one failure timeout was omitted, and only the file's last line said so. On hundreds of
  virtual machines a first packet can take that long. Requests are now repeated, 128 wait at once instead of 32, and the client warns.

| Local workers | Events | MB | Counting seconds: trace, report | Format errors |
|---|---|---|---|---|
| 1 | 6,490 | 0.6 | 4.485, 4.485 | 0 |
| 25 | 42,541 | 3.9 | 1.240, 1.240 | 0 |
| 400, at 256 MiB each | 107,026 | 8.4 | 3.468, 3.467 | 0 |

At 400, three downloads took 0.10 to 0.13 s, at most 76 further descriptors and 12 MB on the collecting worker, and 22 MB in the client. Waits
and `prepare` are longer in the trace, which also has the time between steps and the loading. A trace has at most about 400,000 events, or
32 MB. If every first connection of 1,000 took a 3 s timeout, the first round would take 24 s. Collecting through the decision tree would
need fewer new connections, but would lose a subtree with each dead worker, so it was not built.
