# The first job and the start of a job

**Problem.** On 800 one-core machines, new workers' first job took 65.4 s and their second 48.1 s.

## Where the difference was

| Seconds, `loans` on 800 machines | Before the sample | Guess | Pass | Of which `count` and `stolen` | `shard_state` |
|---|---|---|---|---|---|
| First job, 4M rows a worker | 4.5 | 1.8 | 56.4 | 40.8 | 5.2 |
| Second job, the same rows | 0.2 | 1.1 | 43.9 | 35.5 | 0.6 |
| Third job, 5M rows a worker | 0.3 | 1.5 | 56.2 | 40.5 | 4.7 |

We had blamed new pages and connections. But the second job found each shard's fingerprint in the cache, so it built and
exchanged no row sums. A fair second job needs other rows. Twelve local one-thread workers with 5.6M x 2,000 each show the same:
34.9 CPU seconds for the first job, 28.3 for its repetition, and 31.3 for other rows.

| Pages that such a worker faults in, in teams of 5 | MB |
|---|---|
| Row sums | 168 |
| Bins that wait for a pass over the row sums | 110 |
| Each row's node | 82 |
| Received frames, and exported row sums (both partly reused) | 83, 73 |
| Segments, classes | 49, 14 |
| The manifest's edges and bytes | 44, 12 |

A first touch took up to 4.6 ns a byte here.
