# Guessing the tree

**Problem.** Each level read every feature again. [Screening](screening.md) made those reads cheap only where gains were
huge, and only generated rows could be read selectively. On realistic rows, level 1 of 2M x 1,000 took 0.28 s with
screening and 0.06 s without it.

## Design

A guess is the exact tree of a few candidate features. One pass counts all features by the guess's leaves, and owners sum
the leaves to score every node. A node's winner is accepted if every guessed split above it has won too. Below a refuted
split, the next pass counts only that subtree's rows. Level by level is the same pass without a guess, and the
candidates' tree and the job's tree are two instances of `TreeGrower`.

| Choice | Reason |
|---|---|
| The sample is a function of the row number | A repeated tile must give the same counts on any worker |
| The sample comes before any full pass, also for files | Reading the root first would make the sample free, but a right guess would then take two passes |
| A candidate needs a gain above noise in some node, and 0.3 of the best for each level that the node stands for | With strong effects that leaves a few features, not 200: the guess of `loans` takes 0.5 s instead of 6.5 s |
| A guess stops at the first level whose splits noise can explain | Any feature may win there. The test is the `interaction` statistic against its own threshold |
| A refuted guess selects the next candidates by exact gains | The pass has just scored every feature in the refuted subtree |
| Balance checks wait until all shallower nodes are final | Otherwise a guess could change which error a refused job reports |

## Guess against level by level

Single runs. The local ones shared a machine with builds, so their CPU seconds are more reliable than their wall time. All
pairs gave equal digests.

| Realistic input | Criterion | Guess: passes, rows counted again, CPU s | Level by level |
|---|---|---|---|
| 4 billion x 2,000 generated, 48 x 8 cores | `euclidean` | 1, 0% | Not run |
| | `auto` | 2, 31% | Not run |
| 70M x 400 generated | `auto` | 2, 11%, 104 | 6, 168%, 186 |
| | `euclidean` | The sample shows only noise, and costs 3%: 6, 167%, 188 | 6, 167%, 202 |
| 70M x 200 generated | `euclidean` | 4, with three guesses: 22.9 s, of which the first pass took 6.2 | Not run |
| 48M x 120 Parquet, 3 GiB, guess forced | `euclidean` | 6, 325%, 69 | 6, 149%, 39 |

The last two rows, measured with a tenth of the features as candidates, set the limits of 400 features and 2^26 rows. A family of correlated features has up to 50 members, noise
chooses among them, and a tenth of 200 features cannot hold even one family.

I expected the guess to be right whenever the winners are candidates. That is false for `auto`. In the 4-billion-row job,
the refuted node's winner was a candidate, and won under `interaction`. The guess had taken another candidate. That is
possible only if the candidates' `payoff` winner passed the z test, while a feature outside them had a greater payoff and
failed it. I concluded that no choice of candidates prevents that, which was wrong too: see below.

## One step for the sample

**Problem.** At 4 billion x 2,000 on 600 workers, release 0.3.0 spent 4.1 s in the sample, 7.9 s in the guess and 14 s in a
repair. Its sample was a tree of five levels on 1% of the rows: six steps of 500 tiles, with cached bins.

**Method.** A test of one seed at that size takes about 13 core-hours. I multiplied the generator's effects by 40 and its base rate
by 10, and scaled the payoffs to match. 17M rows then have the z scores of 4 billion, and a job takes 150 core-seconds. This
surrogate is not the same data, but under 0.3.0's ranking its first seed also needed one repair, for 24% of the rows. I logged every
feature's gains in every node of 10 seeds under `auto` and 3 under `euclidean`, and tried rules on the logs.

| Ranking | Worst rank that a job's 31 guessed nodes need, for each seed of `auto` | `euclidean` |
|---|---|---|
| 1% of the rows, five levels (0.3.0) | 256, 255, 125, 110, 161, 118, 80, 1222, 143, 146 | 110, 82, 176 |
| 3% of the rows, the root alone (chosen) | 120, 199, 122, 118, 136, 124, 81, 194, 147, 130 | 75, 95, 201 |
| All rows, the root alone | 103, 166, 114, 114, 132, 104, 76, 203, 142, 202 | 85, 95, 178 |

No repair in these logs came from a near tie in the z test, which remains possible. Noise in the sample had dropped features that win under
`payoff`, and whose `interaction` gain is a tenth or a fifth of the best. The deeper levels hardly changed the ranks (309, 275 and 255
for one winner with 1, 3 and 5 levels), because pooling their gains adds as much noise as signal. More rows at the root do.

| Change | Its own gain |
|---|---|
| The root alone, in one step whose owners derive the class counts from the histograms | 1 step instead of 6, and no cached bins. For one worker's share of that job, 0.8 core-seconds on 3% of the rows, against 1.6 on 1%, together with the new counting path |
| 3% of the rows | 11 of the 13 jobs take one pass instead of 9, with equal digests. Under `auto`, only seed 8 still takes two, and counts 17% of the rows again instead of 59% |
| Twice the median gain as the threshold, and at most a fifth of the features instead of a tenth | 120 to 280 candidates on realistic rows, about 205 on average. On `loans` 2.7M x 500, noise in the sample's small nodes had filled all 50 slots: the guess fell from 0.79 to 0.24 s, together with the new counting path |
| One range for each worker instead of one for each 2^20 rows | A worker with 2.7M rows reads a prefix of one row group instead of three. Not timed apart |
| Tiles of 16 columns with few bins | 125 tiles instead of 500 at 600 workers. Not timed apart |

The cost: a feature whose effects cancel at the root is no longer a candidate, and the job then takes a repair.

## The noise threshold at full size

Three seeds of 4 billion x 2,000 under `auto` ran once each on 64 x 8 cores, with the sample's ranges of 600 workers and twice the median as
the threshold. Workers logged every feature's gains in every node.

| Seed | Candidates | Passes | Seconds: job, guess, repair | Lower quartile / median of the sample's gains | Candidates under the chosen rule |
|---|---|---|---|---|---|
| 1 | 175 | 1 | 82, 14, none | 0.80 | 197 |
| 2 | 238 | 2 | 113, 14, 38 | 0.86 | 314 |
| 3 | 309 | 1 | 79, 18, none | 0.75 | 310 |

In seed 1, the `payoff` winner of node 4, which fails the z test, now has the rank 84.
Seed 2 lost the `payoff` winners of nodes 2 and 12, which had the ranks 249 and 299, and 2.0
and 1.7 times the median gain. The sample was not too small: all rows rank them 242 and 263. The threshold cut through a group
of about 100 weak features, although that seed's noise ends at 1.5 times the median. The spread of noise differs between
inputs, so the threshold now uses it. I replayed rules on these logs and on the surrogate's 13, at 3 s for 100
candidates and 18 s for a repair. Only seed 1 has run under the chosen rule, and the same logs selected its factor.

| Threshold, for the median m and the lower quartile q | Mean candidates and repairs: full size | Surrogate | Expected seconds |
|---|---|---|---|
| 2 m | 241, 1 of 3 | 205, 2 of 13 | 9.7 |
| 1.5 m | 322, 0 | 303, 0 | 9.2 |
| m + min(m, 3 (m - q)) | 302, 0 | 252, 1 | 9.0 |
| m + min(m, 4 (m - q)) (chosen) | 274, 0 | 225, 1 | 8.2 |
| m + min(m, 5 (m - q)) | 263, 0 | 210, 2 | 8.8 |

The bound of 2 m protects inputs in which a quarter of the features have no balanced split, so that q is 0.

## Samples that show only noise

Such a job went level by level, in up to 6 passes. Now its root pass ranks the features, and a guess follows. On the
surrogate for 67M and 167M rows x 2,000 under `auto`, 4 seeds each:

| Candidates come from | Passes | Rows counted again |
|---|---|---|
| The sample, however weak | 2 | 3% to 100% |
| The root pass | 2, or 3 in 3 of 8 jobs | 100% to 110% |

I expected the root pass to win clearly wherever the sample is weak, and first required 4 times the noise threshold. But a
weak sample still finds the features of the top levels, so its repair counts fewer rows. On 67.5M x 600 generated rows, level
by level took 248 core-seconds, the root pass and a guess 201, and 0.3.0's guess from the sample 142, in single runs on a
busy machine. So the sample decides whenever it shows any effect. With a fifth of all features as candidates, a weak sample's guess costs
more than it saves, so the noise threshold applies there too.

## What did not pay

The guess itself did not become cheaper on realistic rows. For one candidate, the root costs 1.4 ns a row, and each further level
0.86, of which half is reading and selecting rows that are not counted. These were estimated from those costs and the logs, and not built:

- **Dropping candidates by the exact gains of earlier levels.** Any member of a family can win a small node, and a level uses
  4 or 5 families. After three levels, 165 features were still needed. The smaller set also loses its parents' histograms once,
  which cancels the gain.
- **Guessing the guess** from the best 40 features. Winners at depth 1 and 2 have ranks up to 160. For the root alone, it would save at most 15% of the guess.
- **A sample before each level**, to select that level's candidates. Below depth 2 it shows only noise, and four more steps cancel the 25% that it saves above.
- **A stricter threshold.** At 2, 2.5 and 3 times the median, a job has about 205, 177 and 155 candidates, and 2, 2 and 4 of the 13 jobs
  need a repair. The expected time is about the same. On average the winners need 135.
- **Ranking by the main effect too.** It found the missing winners only at ranks 140 to 170, so the union needs about 250 candidates.
- **Skipping the candidates in the pass.** The fingerprint must read them in that step anyway, and the guess would need a sixth level. About 1 s of 75.
- **Hedging near ties** by counting both subtrees costs about as much as the repair.

Earlier:

- **Keeping the candidates' bins in memory** for generated rows. By the costs in [bin-overflow.md](bin-overflow.md), touching
  2 GB takes about as long as generating them five times. Estimated, not built. Candidates from files are cached like any column.
- **Spilling bins grouped by node.** A repair of a spilled job reads all spilled bins, although it counts only its own rows.
  Grouping needs the permutation that [counting in row order](counting.md) removed, 0.5 ns for every cell of every job. Not built.
- **Coarse bins for the features that only need refuting.** That would cut most of the traffic of `loans`. On realistic rows,
  the deepest winners have 2 to 20 times the gain of noise, and even with exact positives, runs of more than about 4 bins
  make the bound exceed that. Estimated, not built. The last commit with coarse bins is 26346e0.

## Where the time goes

A realistic job, by profile: increments 23%, binning 18%, generation about 15%, selecting the guess's rows 4%, new pages 4%,
Rice coding 3%. The guess takes a fifth as long as the pass.

Jobs of tens of millions of rows whose bins spill are bound by the disk. Each of five further passes reads about 5 GB of
48M x 120 at this machine's 1.8 GB/s, whatever the queue depth, while the first pass takes 11 s.

## A larger sample for smaller inputs

On 25 machines, the realistic job has 167M rows. With 3% of them, it missed a winner and took 47.0 and 48.6 s in two passes. Release 0.3.0's five
sampled levels had found it, and took 46.5 to 47.3 s. A seventh of the rows costs 1.1 s more, and the job takes 36.7 and 38.3 s in one pass. The sample
now aims at 24M rows, between 1/32 and 1/7 of the input. That size comes from this one job.

At 4 billion rows on 600 machines, seed 1 takes one pass. The sample fell from 3.9 to 0.8 s, and the guess stayed at 7.5 to 7.9 s.

## Fewer rows, if the bins exceed the memory

Realistic 1.5M x 2,000 on each of 25 machines with 1 GiB is below 2^26 rows, and went level by level: 22 of its 35 s were five passes over 3.5 GB of
spilled bins. The limit had been chosen for bins in memory, where a pass is cheap. Noise decides the deep levels of such a job, but not the top three:

| Generated rows x 2,000, seed | Passes under `euclidean` (6 without a guess) | Passes under `auto` |
|---|---|---|
| 37.5M, 1 | 4 | 3 |
| 37.5M, 2 | 3 | 2 |
| 16M, 3 | 4 | 1 |

So fc532dd guessed from 2^24 rows if the bins did not stay in memory. On 25 machines that job then took 43.1, 34.3 and 32.9 s in four passes, against 34.1,
32.4 and 32.7 for release 0.3.0's six, and the change was reverted. The two saved levels were the cheapest, at 3 s each. The sample and the guess
cost 3 s, the first pass 4 s more for its 32 tables, and the next pass had no parents to subtract from.

Such jobs now [guess from their root pass](later-levels.md) if their criterion rejects noise.

Guessing still loses with few features, most of which have effects. Realistic 48M x 120, three seeds under both criteria, took 4 to 6 passes with a
fifth of the features as candidates, and 3 to 5 with half. The guesses cost more than the one or two passes that they saved.
