# Many workers on each machine

**Question.** 1,008 workers of one thread on 24 two-core machines went through over 50 epochs and never finished. 64 workers on one core of one machine
keep their first plan, even with a failure timeout of 1 s. So what delays the messages on separate machines: the scheduler, the kernel's socket memory,
the network or the store? How many members should a machine have, and does the job then end in at most three epochs?
