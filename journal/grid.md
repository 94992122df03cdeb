# The grid

**Problem.** With cached bins, a cell cost 4.7 core-ns on 100 machines, of which increments were under 1. Each worker encoded, sent and merged
2.1M counters for each feature's 2.5M rows, and half of each pass waited for the three slowest machines. [Teams](teams.md) shrank the tables, but
formed none over cached bins, on S3, or beyond two members on files.

## Design

A plan has row groups of w slots, and in each a holder for every column group. Placement by rows is w = 1. The reduction is unchanged: coverage
is by rows, whoever counts them.

| Choice | Reason |
|---|---|
| The plan fixes the width, not each step | Blocks stay where they are, and all members must cut equal shards |
| A tile's owner is one of its holders, and holders have the same offset in each row group | One row group sends no sum, and several send one hop. Sending from any holder to any owner would need links between all members |
| A poll reply has one rectangle of rows and column groups, from the blocks themselves | A stored assignment would miss evictions and thefts. The rectangle has at most 256 ranges, and a plan under 150 bytes for each member |
| Column groups move only if the last holder finishes 5% sooner, with a moved group at twice its cost | The same rule spreads a lost holder's groups, feeds a new worker gradually, and ignores noise in the speeds |
| Second holders go to the last groups first | Thieves are idle at the end of a step |
| A thief keeps a stolen tile for the epoch | Otherwise the holder built its blocks again in the next level. With noisy speeds, a first search read 10.4 to 11.6 GB of a 6 GB input. It read 5.9 and 6.2 GB afterwards, under less load |

**The cost model.** A member with r rows and F columns counts r F cells at any width: 0.8 ns each from blocks, and 3 ns from the input. Its tables are
1/w of a pass's, at 14 ns a byte. It receives the state of (w - 1) r rows, at 15 ns each, and 12 bytes for each of w r rows must fit in a third of
its cache. Any w above 1 adds 0.1 s of round trips. The 15 ns and the 0.1 s are estimates, and the others come from earlier entries. The optimum is flat,
so the plan takes the widest width within 3% of it, or a single row group within 10%. The shape that the reported blocks have competes at their warm cost.

## The grid against rows

`bench/grid.py`: realistic 3M x 600, level by level to depth 6, on 8 one-thread workers of one machine that others loaded to between 20 and 60.
Two rounds, one in each order, with three later searches each. All digests are equal.

| | Rows: seconds | CPU seconds | MB sent | Grid of 8: seconds | CPU seconds | MB sent |
|---|---|---|---|---|---|---|
| First search | 8.0, 4.1 | 28.3, 27.6 | 550 | 4.9, 3.4 | 24.3, 23.5 | 63 to 72 |
| Later searches | 2.8 to 6.2 | 14.4 to 19.0 | 550 | 1.4 to 1.9 | 9.7 to 12.4 | 27 to 61 |
| After a restart at new addresses | 5.5, 7.2 | 21.5, 32.3 | 550 | 2.9, 2.4 | 17.7, 15.7 | 32 to 67 |

`bench/churn.py`: 8M x 400 with a pass of 3.8 s, and killed workers. The grid gains less than I expected, since its members share their tasks but each epoch
still discards the running ones, and waits while the newcomer loads the job.

| Replacements in a pass | Rows | Grid of 8 | Simulated pass of 14 s: rows | Grid |
|---|---|---|---|---|
| 5 | 1.42x, 1.26x | 1.18x, 1.31x | | 1.20x |
| 15 | 1.91x, 1.97x | 1.77x, 1.87x | 2.15x | 1.90x |

At a load average above 100, 15 replacements took 1.5x and 6.4x by rows. At width 3 they took 3.3x once, and once did not finish within 5x.

## The simulator

`tests/simulation/grid_test.cc`: a prepared pass of 11 s, in which building a block costs four times as much as counting it.

| Scenario | With second copies | Without |
|---|---|---|
| One holder is lost, at widths 12 to 24 | 1.07x to 1.08x | 1.20x to 1.23x |
| One holder is 10x slower | 1.08x | 1.20x |
| One holder in 25 has half the speed | 1.04x to 1.08x | 1.10x to 1.16x |
| 68 or 76 workers instead of 72: blocks built | | 5.6%, 2.4% |

Without second copies, the survivors' rebuilding alone costs about 1.2x. While speeds vary between 0.4 and 1.4, 600 and 1,000 members have one
epoch, and 90% and 84% of the efficiency of 25. Nothing balances two grid rows.

## What failed

- Stealing from any holder at an earlier tile moved 12% of a first search's tasks among equal members, and the next search built 14% of the blocks again.
  A holder with one more group is always earlier. Comparing whole backlogs, with a margin for their age, left 2% and 3%.
- Counting a column group as stored with any one block would let a thief's few blocks attract the group. It now needs half of its columns.
- Choosing the less loaded of two holders with the blocks broke the alignment between row groups: 34,400 sums instead of 32,000 on 600 members.
- The exact optimum gave 8 workers three row groups, where each loss moves rows. Hence the preference for wide ones.
- Small inputs have fewer stripes than workers, so members of a plan by rows report equal rows. They differ from a row group in having all columns.
- Answering an epoch's first round before a new member has loaded the job took 15 simulated replacements from 1.90x to 1.70x. It also tripled the time lost to
  two slow senders, for a reason that I did not find, so it is not in.

## Costs and limits

- A file whose feature columns all crash their readers, while its label does not, can end every holder of its row group. Teams limited that to two.
- A step of few columns, such as the cutoffs, runs on few holders: 0.4 to 0.7 s instead of 0.2 s above.
- Only `prepare` moves the blocks of `local://` files. That shuffle costs more than the search that it would speed up.
- None of this has run on separate machines.
