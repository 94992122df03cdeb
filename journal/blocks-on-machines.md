# Slow disks and power losses on 24 machines

**Question.** On separate machines, release 0.6.0 lost the transfers of `prepare` to one slow disk, and its searches stayed three times as slow after a power loss.
Do [late replies](late-replies.md) and [block layouts](block-layouts.md) fix both there, where each worker has its own disk and page cache?

**Answer.** The slow disk now costs only its own time. After a power loss, searches read no input again, but stay 1.6 times as slow until the next `prepare`.

## Setup

Commit af0d3e20. 48M x 2,000 realistic rows (seed 31) in 192 `local://` files, a stored inventory and manifest, `euclidean`, and no reuse. Each of 24 virtual machines has 2 cores, 8 GiB, 12 GiB of files,
`--disk-limit 7GiB` and an empty cache at the start. The store is MinIO on another. Times are the client's, and every run is listed in its order. All 14 searches gave the digest `18b37dee72ad7ce6`.
The figures of 0.6.0 are a tester's, on other machines and with other fault times, so compare counts and ratios rather than seconds.

| Work | 0.6.0, seconds | Seconds | Counts |
|---|---|---|---|
| `prepare` | 92.9 | 94 | One epoch. 129 GB of blocks, and 174 GB moved |
| Two searches | 30.5, 12.3 | 9.9, 9.0 | 21 MB of input, then none. Each sent 0.9 GB |
| `prepare` without blocks, while one disk gives 1 MiB/s | 265 | 156 | One epoch, and no `No such file or directory`. It warned that 129 MB did not fit |
| Two searches | 20.3, 16.8 | 10.5, 10.0 | No input, against 12.6 GB |
| A search in which all workers lose power, and restart 2 s later | 59.1 | 31.7 | Two epochs. It read 70 GB of input, and wrote 29 GB of blocks |
| One worker is cut off for 15 s | 71.0 | 45.1 | Two epochs. The second began 12 s after the network healed |
| One loses power for 5 s | 41.4 | 28.5 | Two epochs, and 2.9 GB of input |
| One pauses for 15 s | 47.3 | 30.7 | Two epochs |
| Further searches without a fault | 36.9, 35.7 | 15.2, 15.5, 15.6, 19.2 | No input, against 64 GB. Each sent 5.0 GB |
| `prepare` again | 87.0 | 53 | 19 GB of new blocks, and 54 GB moved |
| Two searches | 18.8, 13.7 | 11.7, 11.9 | Each sent 0.9 GB |

The disk's limit began 19 s into `prepare`, and lasted between 40 and 70 s: its removal was not confirmed in time.

## What remains

The power loss dropped blocks that had not reached the disks, about 30 s after `prepare` had ended. A search rebuilds them where their files are, and only `prepare` moves them. So those columns are
probably counted by rows, which would explain the fivefold traffic. Four searches did not change it.
