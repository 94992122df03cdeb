# The streamed pass

**Problem.** A guessed pass over worker-local Parquet took 29 core-ns a cell, of which increments were 9%. It filled the cache and
the spill file with bins that a right guess never reads, and the first touch of memory costs 4.4 s a GB on the test machines. Each
shard also had a table of its own, which was cleared, widened and packed, and then decoded and coded again.

## Design

| Choice | Alternative, and why not |
|---|---|
| One thread sums all shards of a tile (`PartialBuilder`). Idle threads may take shards from it | A rule for cutting a tile into tasks needs constants for threads, tiles and the credit window |
| Shards are the outer loop, and each column of the tile has tables | With columns outside, a task holds the row state of all shards, which may not fit |
| The counts of all rows decide which segments have tables | Each shard's own counts give other table indices, and mapping them costs a lookup a cell |
| Tables that exceed a thread's scratch memory are encoded after each shard | A second counting path for small memory limits |
| Row sums still wait for four packed columns | Adding each batch at once moves 16 bytes a cell, which saturates the memory of a shared host ([counting](counting.md#fingerprint)) |
| A pass that searches the deepest level caches bins only if all fit in memory, or if an earlier job read the same rows | Never spilling makes every repeated job read its input. Writing behind still touches the pages, and competes with the input for the disk; I did not build it |

## Each change

Single runs, unless stated. Equal runs differ by 10% on the busy local machine, and by 5% on the same 25 machines.

| Change | Measured on | Before | After |
|---|---|---|---|
| One table for four shards | `loans` 6.67M x 400, one worker, CPU seconds of two runs | 13.3, 11.0 | 12.3, 11.5 |
| Counting each batch as it is binned | The same | 12.3, 11.5 | 10.6, 10.3 |
| Both | Realistic 6.67M x 2,000 on 25 machines: the pass | 32.7 s | 31.5 s |
| Bit packing instead of the Rice code for a task's sum | The same | 31.5 s, 0.87 GB | 32.5 s, 1.05 GB. Not kept |
| No spill, with both | `loans` Parquet 2.7M x 1,000 on 25 machines: the pass, and peak memory | 21.2 s on other machines, 1.8 GB | 16.6 s, 0.41 GB |
| Four waiting columns instead of eight, only the latest binners, and no second array for an export | Peak memory with teams: `loans` before, realistic after | 1.37 GB | 1.02 GB |
| Counters in huge pages | A stand-alone loop of 32 nodes, six busy cores, median ratio | 1 | 0.96 |
| One instruction less for each increment, in huge pages | The same | 1 | 0.90 |

I expected one table to save 15% of the pass, and it saved about 3%. Encoding was never the large part of a table's cost: sending
is, and only [teams](teams.md) send less. One table is what makes them possible.

Lost in the stand-alone loop: a prefetch of each counter (0.88 to 1.10), `adc` instead of the overflow branch (1.2), a separate load
and store (1.5), and non-temporal prefetches of the table indices (no change). Partitioning a batch by leaf with `vpcompressw` was
slower in six concurrent loops on a busy Zen 5: medians of 0.74 to 1.35 ns a row with 2 parts, 0.75 to 1.26 with 4 and 0.96 to 1.63 with 8, against 0.61 to 1.05.
Parts of 200,000 rows instead of a shard gained a little of that back, and never all.

Long tasks first hid progress: a member's task time advanced only when a tile ended, so a client gave up during one large tile.
Each shard now counts.

## Measured on 0.3.0, and not built

| Idea | Experiment | Result |
|---|---|---|
| Refute most features from coarse bins | The job takes 28 s in 1,024 bins, against 41 to 46 s. Box bounds on the merged histograms of the realistic 4-billion-row job, on grids that are finer at both ends | With 1,600 bins, 214 (`auto`) and 898 (`euclidean`) other features survive and must be read again. With 820 bins, or 410 and exact positives, all 1,458 with many bins do |
| Let fast members run ahead | 400 x 1 core without evictions, with 1x, 4x and unlimited credit windows | The pass takes 61, 65 and 85 s, because late stealing had to return its results. On 25 machines with evictions, an unlimited window took 64 and 88 s, because each eviction discarded the lead |

## Where the time goes

A machine in the realistic pass with teams: increments 35%, binning 19%, generation 11%, packing and row sums 10%, kernel and
tunnel 9%, listed rows 3%, Rice code 3%, scoring 2%. That is 3.8 ns a cell. An increment takes 0.7 ns on an idle core and up to 1.8 ns
beside a busy hardware thread, because the 1 MB of hot counters then leave the L2 cache.

With worker-local files no rows can move, so the pass takes as long as the slowest machine: 16.6 s of counting against a mean of 10.8.

## The price of no spill

Realistic Parquet, 2.7M x 2,000 on each of 25 machines, under the default criterion: the guess is wrong at level 4. The first pass takes 24 s instead of
release 0.3.0's 36, but the second takes 20 s instead of 3, because it reads 18 GB of Parquet again. The job took 52.5 and 56.6 s against 50.8.

I logged every guessed node of seven realistic jobs with 2,000 features: five seeds of 67.5M rows under `auto`, one under `euclidean`, and one of 167M rows.
Six needed a repair. Every refuted node had no guessed split, or one with less than 1.7 times the significance that noise explains.

| Design | Outcome |
|---|---|
| Spill if the guess ends above the deepest level | No help: these guesses reach it in a few nodes |
| Spill only the rows below weak splits | Not built. They are all rows at 67.5M, and 81% at 167M |
| Spill unless most rows lie below a deepest guessed split of twice that significance | Chosen. The test's job reads its input 2.2 times instead of 4.6 |

On 25 machines, the first pass then took 33.3 s and the repair 3.5, and the job 44.8 s against 45.9 for release 0.3.0, in one pair of runs.

## The slowest machine

`loans` Parquet on 12 machines, profiled on all of them during the pass. The three slowest idled for at most 5% and never waited for their disks, while
others idled for up to 40%. On the slowest: increments 21% to 26%, the kernel 14% to 19%, binning 7%, the Rice code 8%, copying pages 6%, and the tunnel 7%.
Merging and scoring are about an eighth of its work, so moving those to idle machines could not reach 2.3x. Not built.
