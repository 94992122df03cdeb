# Bounded mergers

**Problem.** Credit bounded what each member sent, not what a merger received. Where a few tiles fill a window, one merger held
31 windows, and admission reserves 3. With 32 workers on 660M x 24 in 65,535 bins and `--memory-limit 640MiB`, mergers
peaked at 642 to 655 MiB and the other workers at 413.

| Option | Decision |
|---|---|
| Fold each input on arrival into a dense table | Not built. A tile's dense tables are 10 to 50 times its encoded size |
| Fold encoded inputs whenever memory is full | Not built. Each fold decodes and encodes again, it would run whenever fast members are ahead, and inputs arrive faster than they fold |
| The merger announces how far it accepts | Not built. With teams, any member of the grid row may be the sender, so each announcement goes to all of them |
| Offer every sum | Not built. It doubles the messages of small jobs |
| A budget for each link, offers beyond it, and folds only of a tile that alone exceeds the memory | Chosen. Equal members send no offer, and decode each sum once |

Budgets count actual bytes. The estimate is charged only while a task runs. A step whose estimate fits in the links' budgets
returns no credit at all.

That job on one busy machine, one run each, with equal digests:

| Version | Median and greatest peak MiB | Seconds | Of the last level |
|---|---|---|---|
| 0.3.0 | 443, 728 | 54 | |
| Bounded, with the new data path | 517, 556 | 99 and 103 | 60 |
| And several groups of columns | 505, 556 | 42 | 11 |

I expected folds to cost little. But all 24 columns were one group, so one merger decoded and encoded a growing sum 31 times for
each tile, while the others waited. With up to eight groups, their mergers fold at the same time. Why the median grew was not isolated.

The simulator's sums now have sizes, and it counts what enters and leaves each member. Without either budget, the mutation
tests exceed three windows. The bound has a floor: a tile as large as the window needs the member's own sum, the folded sum, one
input and the fold's output.
