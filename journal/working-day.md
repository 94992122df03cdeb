# A working day: reuse, shared scans and priorities together

**Problem.** Kept histograms, shared scans, kept edges and checks, and the admission rule were each tested alone, on a busy machine.

## A random mix

`tests/fault/test_job_mix.py` sends about 86 jobs for each seed, in overlapping bursts, while workers fail, blocks are dropped or corrupted, and files change.
Each job differs from another in one setting, since that is what an incomplete cache key confuses. The expected outcome comes from a new worker.

In 36 seeds it found no wrong result. An earlier run found one starvation. **A job of high priority whose file was deleted kept all others out.** "The end of the queue" was only the end of its
priority: it released its memory after 20 failure timeouts, resumed at once, and suspended the job that had just started. Such a job now ranks as `low` until it
has run for 20 failure timeouts. The price is that an urgent job which meets an outage of its input then waits for the others.

Two outcomes differ from a run alone by design. A job waits for a file that is deleted after its submission. If several files lack a column, the refusal names any of them.

## Times at the local size

An idle machine, 8 workers x 2 threads at 1 GiB on 16 cores, and realistic 12M x 600 in 16 files under `euclidean`. The files and blocks were in the page cache.

| Work | Seconds, each run | Compared with |
|---|---|---|
| A prepared search | 2.87, 2.88, 2.89 | |
| Another payoff | 0.29, 0.34, 0.30 | 2.47 without reuse |
| One level less | 0.41, 0.43, 0.28 | 2.50 |
| One split at depth 3 edited | 0.83, 0.79, 0.77 | 1.48 |
| 8 payoffs at once, none counted before | 4.66, 5.13, 5.11 | 19.84 |
| 8 mixed variants at once, 16 to 64 leaves | 14.9, 14.1, 12.8 | Release 0.5.0 on the first two: 133.0, 134.5, with equal digests |
| One of them alone | 2.86, 3.03, 2.87 | Release 0.5.0: 8.9, 10.3 |
| `evaluate` with all checks | 5.13, 5.26, 4.63 | The `kl` search before it, after an unprepared one: 4.11, 6.05, 5.88 |
| The same evaluation again | 0.34, 0.37, 0.31 | |
| A search of high priority behind 20, not prepared | 4.45, 4.74, 4.90 | Alone, earlier: 5.43, 5.09, 5.90 |

```sh
exactsplit generate --rows 12000000 --features 600 --files 16 --model realistic --output local
taskset -c 0-15 python bench/histogram_reuse.py local/job.json
taskset -c 0-15 python bench/shared_scans.py local/job.json --variants mixed --baseline OLD
taskset -c 0-15 python bench/evaluation_cost.py local/job.json --program NEW --workers 8 --worker-option=--threads=2 --worker-option=--memory-limit=1GiB
taskset -c 0-15 python bench/scheduling.py priority local/job.json --program NEW --workers 8 --freeze --skip-backlog
```

## The day

20 analysts send 3 requests each, with a mean think time of 2 s, beside a nightly job while a worker is killed. This was **far below the local size**, on 8 reserved cores of a
busy machine: 4 workers x 2 threads at 1 GiB, tables of 1.2M and 0.4M x 400, and a nightly one of 1.2M. The trees had 23 to 32 leaves, but only 1 or 2 under the default criterion.
The runs alternated, and all 61 digests were equal in each.

| Program | Searches an hour | p50, s | p99 (the slowest of 57), s | Nightly job, s |
|---|---|---|---|---|
| Release 0.5.0 | 4,347, 4,610, 3,878 | 10.5, 10.1, 13.7 | 19.2, 18.8, 23.8 | 9.2, 6.2, 7.1 |
| Now | 11,590, 11,441, 11,405 | 1.38, 1.47, 1.57 | 4.5, 4.3, 5.0 | 1.3, 1.3, 1.3 |

One analyst thinks for 14.4 s of the new program's 18 s, so its searches an hour are a lower bound.

```sh
python bench/working_day.py t1/job.json t2/job.json --nightly t3/job.json --digests digests.json --workers 4 --requests 3 --think-time 2 \
  --worker-options "--threads 2 --memory-limit 1GiB --disk-limit 500MiB" --program OLD --record   # Then without the last two options.
```

## Left

- A first evaluation costs 1.7 times a prepared `euclidean` search.
- Admission does not know that a job's nodes are all kept. In the mixed variants, one that counted nothing waited 3.9 s for memory.
- A job without input keeps its memory for the first 20 failure timeouts.
