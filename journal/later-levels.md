# The later levels of a first search

**Problem.** 48M x 2,000 realistic rows in `local://` files on 24 two-core machines made no guess, because they are fewer than 2^26. Levels 1 to 5 took 15 to 17 s,
and the whole job should halve.

**Answer.** They hardly changed under `euclidean`: a quarter less traffic saves 2%, and a guess gains nothing that holds across seeds. Under the default criterion, a guess
from the root pass saves a fifth of them. The traffic and the slowest member stand in the way.

## Where the time goes

Core-seconds of one machine in levels 1 to 5, before the changes. It has 4 billion cells, counts 1.65 times as many in these levels, and sends 690 MB.

| Increments | Selecting and unpacking | Clearing, encoding, decoding, scoring and other user time | Worker's kernel time, with the disk | Network threads and tunnel | Lost to the host, which follows the traffic | Idle |
|---|---|---|---|---|---|---|
| 4.6 | 2.6 | 3.3 | 1.7 | 4.5 | 3.5 | 8.7 |

So a sent byte costs about 11 ns there, and the traffic as much as all counting. The idle time is the wait for members that need 1.3 to 1.5 times the median's time.
In one pass, the two last members had lost twice the median's time to their hosts, for 15% more traffic.

## Each change

Seconds of levels 1 to 5 on those machines, from blocks, with one digest and without `reuse_histograms`. The variants alternated on the same workers. Every run is listed.

| Variant | Passes | GB sent in the job | Seconds |
|---|---|---|---|
| Before | 6 | 18.1 | 15.4, 15.9 |
| **The Rice code for a member's only shard** | 6 | 13.6 | 15.1, 15.5 |
| And a guess from the root pass (9d1a5608, removed for this criterion) | 4 | 14.4 | 14.5 |
| And one guessed level within the noise (483d05ec, removed) | 3 | 14.2 | 14.1, 13.5, 13.0 |
| Default criterion, with the Rice code | 6 | 8.5 | 11.0 |
| **And a guess from the root pass** (with the removed level) | 2 | 9.0 | 8.9 |

**The Rice code** had applied only to sums of several shards, and 2M rows are one. It costs 1.3 core-seconds, and saves about 2. Its gain in time is within the noise, as
[before](count-encoding.md#rice-codes-for-merged-counts). On loopback it cost 0.2 core-seconds to save 22 MB, so the temporary workers of a local `run` now send bit-packed tables.

## A guess without a sample

A sample of a seventh of these rows is too noisy, but the root pass ranks all features exactly. In the job above, all 15 winners of levels 0 to 3 were among its 313 candidates,
with ranks up to 215, and 7 of 15 in level 4 were not.

| Condition | Reason |
|---|---|
| The criterion rejects insignificant splits | See below. Only `auto` was timed, and `payoff` and `interaction` are its parts |
| A member counts at least 8 rows for each cell of a table | A guess saves reads of rows, at about 0.2 ns, and adds tables, at about 3 ns a cell with their traffic. The limit is an estimate, and was timed only from 15 on |
| The best feature outside a fifth of all has under 0.15 of the best gain | That share was 0.08 above. With 12M x 400 it was 0.62, every guess was refuted, and the jobs took 7% and 17% more user time. The limit lies between these two inputs, below the 0.18 of the weakest winner |

**Wrong guess.** The job's level 3 was right although noise could explain its splits, so I kept one such level in every guess from exact gains. That was luck: under `euclidean`,
noise wins with leaves of a few hundred rows, in any feature. Other seeds showed it. These are generated rows on the same machines, by rows, in single runs with equal digests.
Seconds after the root pass, and passes:

| Seed, rows x features, criterion | No guess | Guess | With the refuted nodes as parents | With one level within the noise |
|---|---|---|---|---|
| 1, 48M x 2,000, `euclidean` | 18.2, 17.5 (6) | 18.0 (4) | 16.6 | 22.7 (4) |
| 2, the same | 17.2 (6) | 16.4 (4) | 15.3 | 23.3 (4) |
| 4, 48M x 1,000 | 9.8 (6) | 10.5 (5) | 10.0 | 11.0 (5) |
| 5, 24M x 2,000 | 9.9 (6) | 10.7 (5) | 10.6 | 11.6 (5) |
| 3, 48M x 2,000, default | 13.9, 12.9 (5) | **10.2** (2) | | 10.4 (2) |
| 6, 36M x 1,200, default | 8.0 (6) | | | 6.2 (2) |
| 7, 48M x 2,000, default | 14.2 (6) | **10.6** (3) | | |
| 8, 24M x 2,000, default | 4.1 (3) | 4.0 (3): it made none | | |

The default criterion's runs in the column *Guess* are of the final rule, and seeds 7 and 8 ran only after it was chosen. Refuted nodes are
parents whenever `reuse_histograms` is on, as it is by default. Even so, every guess under `euclidean` was refuted somewhere, and the result ranges from 11% less to 8% more, although generated rows
make a pass dearer than blocks do. So such criteria still guess only from 2^26 rows. That limit and the 400 features remain constants.

## What stands in the way

Estimated from the profile and the trees, and not built:

| Option | Estimate |
|---|---|
| Owners by the speed within a job | Receiving, decoding and scoring are about a third of a member's work, so the slowest could finish near the median: a quarter of each level. But a new owner lacks the parents |
| An Elias-Fano code for the positives' tables, which take 16 bits a row as lists | 14% of the bytes, or 0.9 core-seconds. Sorting and coding would take half of that back |
| The Rice code in 8-bit lanes | 0.5 core-seconds with AVX-512, and nothing with AVX2 |
| Runs of 4 bins, and all bins only where a bound requires them | A third of the bytes in the first round. But the winners of levels 4 and 5 are noise, so half of the features would survive |

Tables instead of lists for small segments were built: from 0.5 rows for each further counter instead of 16. On one core with 2M x 400, counting took 3% to 11% less and tables 13% to 19% more,
which is 0% to 3% less in all. Not kept.

## Few features (K110)

The first search of 40 billion x 20 took 1.5 times as long in each level as in release 0.5.0. One machine's share, 80M x 20 generated rows on two threads, reads and writes no block,
so my [earlier suspicion](full-size.md#40-billion-rows) of block writes does not hold there. Each level bins its rows again, and since 0.6.0 also [sorts](counting-order.md) them. It builds a sort
plan for the split columns and one for the counted rows, which only 20 columns share.

User seconds of 16M x 20 on Zen 3, with the three builds at the same time on one core, and equal digests:

| Before | Plans from bit masks of the keys | Without any order, as in 0.5.0 |
|---|---|---|
| 5.32, 5.40, 5.22 | 5.02, 5.14, 4.96 | 4.21, 4.25, 4.21 |

So the order cost 1.26x, and now costs 1.19x. A counting sort of each group had taken 3.5 to 4 ns a row with 8-bit or 32-bit counters, and a loop over each key's set bits 2.5.
Release 0.5.0 itself was not run, and the rest of the 1.5x is unexplained. Keeping the plans of all rows between steps would save another 4%, for 1.6 bytes a row. Only generated rows are never
kept as blocks, so omitting the order for such jobs would be a path for them alone.
