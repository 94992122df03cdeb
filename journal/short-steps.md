# The short steps around the pass

**Problem.** [At full size](full-size.md), 22 of a prepared search's 41 s lay outside its pass: 6 s in steps of one or two columns, 12 s in the sample and
the guess, and 3 s in saving.

**Questions for real machines.** Is a step of the guess bound by counting, by its rows' state or by the network? What takes the time after the last step?

## Setup

22 workers with 2 threads each and 146M x 2,000 prepared rows form one row group at the load of 600. That many rows decide only four levels, with half of the
candidates. So for the table below I multiplied the generator's effects by 5.5, scaled the payoffs to match, and sampled 1/32 of the rows, which gives about the z scores of
4 billion. The machines were Zen 3. A search that follows a restart faults in its cache, and took 12 s for the guess under every build, so those are left out.

| Seconds | Confounding | Sample | Guess | Cutoffs | From the last step to the client's exit | Passes |
|---|---|---|---|---|---|---|
| Before | 0.37 | 0.52 | 7.5 | 0.68 | 1.4 | 2 |
| After, five runs | 0.07 to 0.11 | 0.31 to 0.63 | 5.1, 6.1, 6.2, 6.7, and 8.0 just after `prepare` | 0.47 to 0.93 | 0.7 to 1.2 | 1 |
| A new filter, before | 0.37 | 1.13 | 12.3 | 1.14 | 3.5 | 1 |
| A new filter, after | 0.08 | 0.39 | 4.8 | 0.50 | 0.9 | 1 |

The sample also took 1.8 s just after `prepare`. Digests were equal. The old build ran once for each job, and during its filtered job one machine was marked slow. Its second pass was
chance: the new rule selects a few more features. The changes were not timed apart on machines, and none has run on more than one row group.

## Changes

| Change | Reason and evidence |
|---|---|
| A step with at most as many columns as the width, and no parents, counts by rows | One holder counted for all. `prepare` gives each member the scores of its own rows, so the search still reads no input |
| A thief without blocks first pays for ordering its row group's rows, and for their classes under a filter | Such a task took 3 s, not the estimated 0.4 |
| No holder has more than 1.1 times the mean number of candidates, plus one. Others take up to a fifth more | See below |
| The guess's first level searches only features with 0.3 of the best gain in the sample | About 95 of 250. In 20 seeds, the root's winner had at least 0.66. The second level then counts both children of the others |
| The sample's coarse bin is a multiple of the fine bin | A table lookup took as long as the increment, 0.3 ns |
| Segments of at most 4 nodes come from byte shuffles | With AVX2 on a loaded Zen 5, the root takes 0.6 to 0.9 ns a row instead of 1.7 to 1.8. Two of the five runs above had it, for up to 32 nodes, and show no gain above the noise |
| A save verifies the manifest's retained copy while it verifies the original | A log of the store's requests showed three reads of the manifest in turn, at 0.35 s each |

## Which candidates

I logged the sample's ranking and the winners of 19 seeds of the [17M-row surrogate](speculation.md) under `auto`, and replayed rules at widths 20 to 24. A miss
is a job with a winner that is no candidate. That omits winners under `payoff` that fail the z test, which matter only sometimes.

| Rule, for the n features above the noise | Candidates | On the busiest holder | Misses |
|---|---|---|---|
| All n (before) | 253 | 18.1 | 11% |
| The best 0.8 n | 202 | 15.3 | 26% |
| The best 1.2 n | 303 | 20.8 | 0% |
| Of n, at most the mean for each holder | 230 | 11.9 | 29% |
| Of n, at most 1.2 times the mean | 249 | 14.5 | 14% |
| Of 1.2 n, at most 1.2 times the mean (about the chosen rule) | 282 | 14.5 | 10% |

The same logs selected the rule, and the one new seed above agrees: its busiest holders had 10 candidates, at a mean of 8.3. The program does not know the plan, because its steps must be equal
in all epochs. It assumes the deal among equally fast members. More candidates cost 11% more CPU time in the guess, which matters only when several jobs share the cluster.

## The tail at full size

**Problem.** On [499 machines](full-size.md) the guess took 12 to 24 s, and its median member 6.1. The traces show four causes.

| Cause | Evidence | Change |
|---|---|---|
| Thieves ordered other members' rows | Under a filter that takes about 60 ns a row, or 100 columns of stored blocks. The estimate was 30, was not charged to the part, and was scaled down in the sample, which needs the classes of whole shards. Parts planned at 0.1 s took 0.8 to 3.8 | A request lists the rows that the thief has ordered, and a part pays for the others. If ordering all would take over a quarter of the lead, a thief first takes its own rows of several tasks, and in a short step nothing else. Together, a row group's thieves cover nearly all rows |
| A slow holder's first two tasks cannot be stolen | They build the step's segments, and took up to 1.5 s | In a step of at most 32 tiles a holder, tasks start in parts: a sixth of the rows at first, and then 0.4 s |
| Routing began after the lookup | Each step's lookup takes 0.1 to 0.3 s, in which all threads idle | A member requests the leaves during the lookup, if the previous one left work |
| A row group waits for the holder of a split's column | In two steps, the last 18 members were one row group with several slow machines. Its members waited 0.5 to 2.1 thread seconds, against 0.3 elsewhere | After 0.3 s, a member with at least 2^21 rows reads the column for its own rows, one shard at a time, unless the reply has arrived |

**Question for machines.** What does each gain with several row groups? 110 workers had 733M x 2,000 rows, with effects multiplied by 2.4. A temporary parameter selected
the changes, and ended most searches after the guess. Four machines then lost 60% or 78% of their time to a real-time process. At 78%, they were marked slow in nearly every search,
which probably explains the one step of 3 to 5.6 s in most runs. So that column omits each run's longest step. Seconds of the guess, in every run:

| Changes | Default | Filter | 60% lost: default | 60%: filter | 78%: default, four steps | 78%: filter, all steps |
|---|---|---|---|---|---|---|
| None | 5.7, 5.8, 5.2 | 8.4, 8.2 | 6.1, 5.3, 6.1 | 10.8 | 8.4, 6.7, 6.4 | 13.4 |
| Thieves | 5.6 | 4.8 | 6.3 | | | |
| Early requests | 4.5 | | | | 6.8, 7.4, 4.9 | |
| Both | 4.8 | | | | 7.8, 6.2, 7.2 | 9.2, 9.6 |
| Both, and the timeout | 5.2 | | | | 6.1, 6.5, 6.8 | |
| Thieves and parts | | | 6.1 | | | |
| All but the timeout | | | 7.5 | | | |
| All | 5.0, 5.9, 5.7 | 6.7 | 5.7, 5.3, 5.6 | 6.6 | 4.5, 4.5, 6.2 | 8.7 |

So the thieves' rule gains 1.6 to 4.7 s under a filter, where the sample also fell from 0.7 to 3.1 s to 0.5 to 0.6. Early requests gain about 0.7 s. Parts and the timeout gain only
beside very slow machines, and without those they may cost what the early requests gain. I kept them, because the slowest of 499 machines lost 70% of its time. Equal runs differ by
up to 1 s, and none of this has run at full size. Complete default searches with and without the changes had equal digests.

In these runs, thieves could still order rows in a short step once their own were gone. A holder's first parts inflate its backlog about tenfold, and the first step
under the filter took 1.5 s instead of 0.8. The rule against that came afterwards, and has run only in the simulator.

The simulator's five steps on 44 members take 6.2 s. With one member at a third of the speed they took 17.5 s before, 10.9 with the thieves' rule, and 9.7 with parts too.
Parts of 0.2 s gained nothing more, and added twice as many tables.

**A holder without a candidate's blocks**, because its disk was full or it replaces another member, ordered its row group's rows: 5 s under the filter at full size. In a short step it now
counts only its own rows of that tile, and leaves the others for last. Idle members take their own, whatever their lead. The simulated job with one such tile takes 7.3 to 7.8 s, against
11.0 without this rule and 10.3 before all changes. This has not run on machines.

**Not solved.** A task that waits for a stalled disk cannot be stolen. One such member cost the first search at full size 7 s.

## What is left

I expected the rows' state to dominate, and planned to count straight from the bit planes. The profile of a busiest holder says otherwise. In the last three levels it spent about 36% of its time on
its columns, at 0.6 ns a cell, 10% on segments and planes, and 26% idle. The kernel and the tunnels took most of the rest. So the guess is within about 2x of what this design allows.

- **The new level's bits** take two hops. Sending them directly from the split column's holder would multiply its traffic by the width.
- **The pass counts the candidates again**, which are a seventh of its cells. A sixth level of the guess would cost a third as much, and save about 1 s. The pass would have to take their winners, gains and
  confounding checks from the guess. Not built.
- **Row state is on the heap**, so each job unmaps pages of the cache and faults in as many. That took a tenth of one machine's busy time in the sample and the guess.
- **Shuffles for more nodes** lose: 16 nodes with 35% of the rows took 1.4 to 1.6 ns a row instead of 1.0 to 1.5, and 32 leaves gained nothing.
- **Sampling the negatives** would change the winner among near ties in many nodes, by my estimate. Not built.
- **Every polled worker reads the job's record** from the store, with two requests.
- **The least row count for a guess** is still a constant. A cost rule needs the number of levels that the sample predicts, which I did not measure.
