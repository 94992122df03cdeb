# Other workers repeated a healthy job's inventory

**Found by** an independent tester (`slow_s3_inventory_repeated_by_all_workers`).

**How it showed.** An inventory of 2,500 S3 objects at 100 requests a second needs 50 s. Inside a job it took 307 s, with 12.2 requests for each file.

**Cause.** A job without a plan was overdue at a worker's 8th scan, and that worker adopted it without asking whether the acceptor advanced. Each adopter took the
whole inventory again, at the same shared request rate. A lost acceptor, a repeated submission and the end of an S3 outage had the same effect, because every worker
that hosted the job began an attempt. Separately, batches for peers omitted the listed ETags, so a HEAD preceded each GET.

**Options.**

| Option | Verdict |
|---|---|
| The scanner asks the acceptor for its progress | Fixes the script. After the acceptor's loss nobody is left to ask, and all workers adopt at once |
| Successors in the order of their ranks, each after a delay | The only worker that can read the input may have rank 599, which exceeds the recovery bound |
| Claims in the store, tested only by the scanner | Misses repeated submissions, and the hosts that retry after an outage |
| Claims, tested before each attempt | Chosen. The scanner also defers, so that a healthy job gets no further proposers |

**Fix.** The acceptor holds claim 0 without a write. Any other attempt first reads the latest claim, and waits for the pin while the holder's `activity_count` grows.
If the holder is unreachable, has no attempt, or has not advanced for 5 failure timeouts, a put-if-absent selects one successor. `status` shows the holder's progress on every worker.

The count had included all successful requests of the worker's S3 client, so another job's reads would have kept a blocked attempt alive. It now counts the system calls,
S3 responses and peers' keep-alives of the attempt's own `ReadingScope`.

| The tester's script, one run each | Before (the tester's figures) | After |
|---|---|---|
| 2,500 Parquet files | 307 s, 12.2 requests a file | 30 s, 1.06 |
| 200 CSV objects on 10 workers | No plan after 110 s, 3.1 reads | 37 s, 1.03 |

**A wrong first test** served one request at a time. The 128 concurrent requests then exceeded S3's timeout of 10 s, and the takeovers that followed were right.

**Test.** `tests/fault/test_slow_inventory.py`.

**Cost.** A blocked acceptor is replaced after 8 scans and 5 failure timeouts, instead of 8 scans. An attempt by another worker than the acceptor costs three more store requests.
A successor starts from the first file.
