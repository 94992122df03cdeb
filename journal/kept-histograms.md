# Keeping histograms for later jobs

A search with one changed payoff took 47 s on 100 machines, although it counted the same nodes as the search before it.
Four such variants at once took 206 s. The sums are exact integers, so scoring them again gives the same bytes.

The limit is the scoring: about 25 microseconds for each histogram of 4,096 bins and 16 classes here, with its decoding and checksum. The
126,000 histograms of 2,000 features take a few core-seconds in all, so at full size the fixed costs of the steps remain.

## Where the knowledge of the caches enters

| Option | Assessment |
|---|---|
| A step whose decision lists the cached nodes. The program then walks the kept tree, and samples and guesses only below it | The fewest steps, and no change to the protocol. Not built: the decision would depend on the caches. A root that is cut off and its successor could then decide one step differently, and members and checkpoints mix the decisions of all epochs by their index. Safety rests on their being equal |
| The first plan states what is kept | Agreed by all, but a poll has neither the manifest nor the tree, and any loss needs a second mechanism |
| Members announce whole tiles that they can finish | Deterministic, but one new feature shifts the columns of every later tile, and one new leaf makes a guessed pass count all of its leaves |
| **Members announce parts of tiles: one column in one node** | Chosen. Decisions stay those of a new cluster, which the tests compare byte for byte |

So the sample and the guess are not skipped. They run from kept histograms too, each as one round trip. The price is that a job
follows its own guess: if that differs from the earlier job's, it counts the new guess's leaves although the final nodes were kept.
One level less, on 1.5M x 2,000 generated rows with forced and often wrong guesses, found 86% of its histograms. Another payoff found all.

Two kinds of entries had been keyed by tile, the features' gains and the fingerprint's terms. They are now keyed by column, because any subset of
a tile can be scored alone.

An owner finishes a partly cached tile without the cached parts, and its result stays valid in later epochs. If only the root held the
entries of those parts, its loss would silently drop candidates. So the Start that ends the lookup carries them to every member, and a
backup is accepted only after that Start.

The lookup replaces the protocol's retained groups: an owner reports its parents as further parts. That costs a first search one more round
trip for each step, and lets it subtract from the parents of other jobs and from the inner nodes of a refuted guess.

## What is kept

Every node of a pass, except a derived leaf that will be no parent. A lookup derives that one again from its parent and its sibling. This saves a
quarter of the bytes, and the only encodings that the last level would add. A tile's histograms share one buffer, because a page and a cache entry for each would
multiply the memory of small ones. They have a class of their own in the cache: as entries of a finished job, the next job's blocks would evict them first.
They are not written to disk, where they would evict prepared blocks.

The key starts from the job file, without a list of keys that are known not to matter. A key that is added later therefore costs reuse, and never a result.

The first fingerprint's tiles were nearly kept too. They depend on the worker count, which the key does not name, so that would have been a wrong
fingerprint on another cluster shape. Freezing is not kept for a like reason: its rounds depend on the shape, and workers hold state between them.

## Jobs at the same time

A job that lacks what another is counting repeats its lookup, and scores the histograms as they arrive. It holds no thread meanwhile.

At first a job waited only for one that already counted, or that had a lower id. A job with a higher id that was slightly ahead then went
unnoticed between its lookup and its first task, and both counted: eight variants counted 46,851 histograms instead of 28,251 in one of two runs. A claim now
counts as ready from its first lookup until it decides to wait. Six of six runs then counted 28,251.

## Measurements

Realistic Parquet, 3M x 600, `euclidean`, depth 6, on 8 cores of a Zen 5 machine whose other cores were busy. All policies were equal.

`bench/histogram_reuse.py`, prepared, on 4 workers x 2 threads at 2 GiB. Seconds of three runs; other processes disturbed the last.

| Search | With reuse | Without | Histograms reused |
|---|---|---|---|
| Another payoff, which read no input and no block | 0.20, 0.22, 0.37 | 0.71, 0.85, 4.79 | All 28,251 |
| One level less | 0.22, 0.21, 1.04 | 0.62, 0.69, 0.79 | 17,415 of 17,433 |
| One split at depth 3 edited | 0.21, 0.23, 0.36 | 0.33, 0.37, 0.38 | 1,243 of 4,852 |
| Eight payoffs at once, none counted before | 2.55, 2.27, 2.28 | 7.23, 7.40, 6.97 | 7 of 8 |

At 1 GiB the eight took 2.6 to 2.8 s, and 28 to 36 s in release 0.5.0, which thrashes there. Before large jobs were limited to half of the cache, five admitted
jobs reserved so much that the histograms were evicted, and the eight counted 36,000 to 38,000.

| Cost of keeping, CPU seconds | Off | On |
|---|---|---|
| A new worker with 8 threads, from the files (6 runs) | 9.2 to 9.8, 2,870 MiB | 9.1 to 9.9, 3,000 MiB |
| The same with a dense amount and 200 features (3 runs) | 8.0 to 8.7, 1,450 MiB | 8.1 to 8.8, 1,770 MiB |
| Prepared, on 4 workers x 2 threads at 1 GiB (5 runs) | 4.8 to 5.8 | 5.1 to 5.7 |

Both columns include the lookups. In the simulator, they add less than 2% to a guessed job on 25 machines. Three timing tests there
pass or fail with the seed (up to 7 of 16 seeds fail without lookups, and 12 with them), so only the scenarios with random faults, and one for this cost, have lookups.
