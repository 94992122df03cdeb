# Checking the promises on real processes

## Problem

The simulator covers the protocol, but not the engine, the HTTP API, the store or the cache. This check was written by
a model that wrote none of the product, from the documents and from reading the source.

## Promises

`tests/fault/promise_check/checker.py` checks the first group in every recorded history. Every test of training under faults
ends with an audit and that check. The second group needs a particular fault, so each has its own test.

| Promise | Check |
|---|---|
| 1. The same bytes for any layout, worker count and faults | `exact_result`, `fingerprint` |
| 2. The reported, root and leaf row counts equal the input's | `row_count` |
| 3. Exact, refused or retried: no partial result, no refusal or failure of a valid job, no unrequested cancellation | `whole_result`, `outcome_cause` |
| 4. An acknowledged job or outcome is never absent, changed or half-written afterwards | `durability`, `single_outcome`, `whole_result` |
| 5. A refusal names each unknown value, with its exact row count | `unknown_values` |
| A repeated request id returns the same job, and a different request with that id is refused | `idempotency`, `http_status` |
| Cancellation and completion race for one outcome, and `cancel` reports the winner | `single_outcome` |
| Faults cost time only: errors are 503, and every acknowledged job ends | `http_status`, `termination` |

| Promise | File in `tests/fault/` |
|---|---|
| Any worker may be killed, paused or restarted in any phase; checkpoints, rejoining, draining, client failover | `test_worker_faults.py` |
| Corrupt, duplicated and lost frames; one side of any partition continues | `test_network_faults.py` |
| Cache faults; rewritten, unreadable and crashing input; the only holder of a local file | `test_file_faults.py` |
| Counting continues without the store; nothing is shown or acknowledged before its fsync succeeds | `test_store_faults.py` |
| `apply` writes every row once, and a late write changes nothing | `test_apply_faults.py` |
| `init`, `evaluate`, `report`, `apply` and `verify` recover as `run` does; `apply` keeps the input order and waits for durable parts; a job outlives its client | `test_command_faults.py` |
| Repeated internal errors give `failed` and no result | `test_store_faults.py` |
| Progress under constant failures | `test_random_faults.py` |

| Promise | File in `tests/` |
|---|---|
| A stolen task counts once, and the fingerprint and the edges stay the same, if the thief or the victim fails, or if a returned count or state is duplicated or corrupted | `fault/test_stealing_faults.py`, `fault/test_task_stealing.py` |
| Teams, joins, rolling restarts and lost plans change only time, and cached bins of replaced, swapped or removed files change nothing | `fault/test_changes_under_load.py`, `fault/test_membership_changes.py`, `simulation/membership_test.cc` |
| A slow worker still counts `local://` rows that no other can read | `fault/test_slow_members.py` |
| Runner-ups and fingerprints stay exact if teammates fail or restart in the guess or its proof | `fault/test_team_faults.py` |
| Small jobs beside a large one finish after each fault, without a further one | `fault/test_faults_beside_large_job.py` |
| A `local://` job reads only the pinned copy, or a replica with its digest | `fault/test_local_replicas.py` |
| Throttled S3 input repeats no read and costs no epoch; an empty S3 volume acknowledges nothing | `integration/test_read_pipeline.py`, `fault/test_s3_volume.py` |
| A merger's partial sums stay within its budget | `simulation/reduction_test.cc`, `simulation/mutation_test.cc` |
| A guess changes only time: faults, partitions and checkpoints in the sample, the guess, its proof and a repair | `fault/test_speculation_faults.py` |
| Promises 1 to 4 hold for format 2 with strata, and in each of the four rounds of freezing files | `fault/test_strata_faults.py` |
| A job is planned although its proposer or a relay fails within the poll | `fault/test_poll_faults.py` |
| Nothing is acknowledged into an empty mount point | `fault/test_store_mount.py` |
| After a restore, also under load, the backup's jobs end exactly, and a reused request id gets its own policy. An unreadable object affects only its job | `fault/test_store_restore.py` |
| A job waits while S3 denies access | `fault/test_s3_denial.py` |
| Queued jobs start in order of submission | `integration/test_admission.py` |
| A straggler costs under 4 s of simulated time | `simulation/straggler_test.cc` |
| A plan has one release; a job survives a rolling upgrade with the same result; any worker answers for any job | `fault/test_upgrade.py` |
| Stored outcomes and bundles of 0.1.0 stay valid | `integration/test_golden_files.py` |
| SIGTERM ends a worker within 20 s although a store call is blocked | `fault/test_shutdown.py` |
| A refused save keeps the result, and is retried every 0.2 s | `fault/test_store_faults.py` |
| A job whose edges and histograms exceed `--memory-limit` is refused, and stays within the limit that the error names | `integration/test_memory_limit.py` |
| `verify` exits with 2 if its rerun is refused for a reason other than its rows | `fault/test_command_faults.py` |
| A completed task on any worker is progress for `--timeout` | `fault/test_command_faults.py`, `unit/protocol/peer_links_test.cc` |
| `apply` copies date, time and timestamp keys exactly | `integration/test_apply.py` |
| A client warns if `--workers` exceeds the cluster's size | `integration/test_command_line.py` |

The random load has 18 cases: five layouts of a near tie, two of a job with strata, two wide jobs with guesses, one with
tied runner-ups and an offset index, three with unknown values, and five with generated rows. Expected policies come from the reference implementation, except for
four generated cases that are too large for it. Those, and all expected fingerprints, come from one worker without
faults. The audit reads each run report, and counts the jobs with steals, guesses, teams and joins.

A changing input has eight revisions. One file is replaced by one of the same size, inode and mtime, of another size, or
with an unknown label; two files swap; a window advances once or twice. Its submitter rewrites only the files that differ,
between its jobs. The jobs cite one manifest, and their expected policies come from the reference.

## Decisions

- **Near tie.** With one rival feature, a miscounted shard would favor the rival only half of the time. So there are
  four, each a permutation of the winner within each class, changed in one row, and more informative in one part of the
  row range. The gains differ by less than 0.1%. For 2, 3, 4, 5, 16 and 25 equal shards, all 110 ways to drop or double
  one change the winner. This holds in the original row order. In other layouts the counts in the policy still change.
- **Phases are held, not timed.** A proxy delivers the first partial sum of a phase and blocks the others, so the fault
  is injected mid-merge on a machine of any speed. The blocked frames arrive in the next epoch, as from a stale sender.
- **File faults come from a preloaded library.** It stops a worker before or after `link`, and fails, blocks or corrupts
  reads, writes and `fsync`. The product has no test hook, and each injection leaves a marker that the test asserts.
- **The recorder never calls fsync**, which on a shared file system could commit the writes that a power loss should drop.
- **Several machines use `local://`**, because copies of a file have different inodes, and so different versions.

## Release 0.4.1

A model that had written none of the product made this check. It proposed the one-line fix of 5f10ccc. 9e8545a has the final `src/`.

| Commit | Run | Jobs | Succeeded, refused, cancelled | Succeeded with a new epoch, a later join, teams, a slow member, a guess | Violations |
|---|---|---|---|---|---|
| 6c15e09 | All 479 tests of `tests/fault/`, seeds 9500 to 9504 | 2,656 | 2,193, 324, 139 | 654, 273, 394, 34, 838 | 0 |
| 9e8545a | All 495, seeds 9600 to 9604 | 3,263 | 2,635, 441, 187 | 648, 245, 340, 64, 965 | 0 |
| 9e8545a | 13 machines | 345 | 275, 40, 30 | 42, 23, 83, 7, 90 | 0 |
| 9e8545a | Uncommitted tests, below | 816 | 655, 102, 59 | 125, 56, 10, 55, 299 | 0 |
| 9e8545a | Rolling upgrades under load: from and to 0.4.0, and from 0.3.0 | 212 | 151, 57, 4 | 26, 20, 0, 0, 46 | 0 |

The **13 machines** were set up as for 0.4.0, with seven submitters for 165 s. The faults were a rolling restart, an even, a one-way and
a three-way partition, two slow holders of `local://` files without replicas, 10 workers that left and returned, three cut off from the
store, a paused machine, and power losses of one worker, of the store and of all machines. All 22 drains ended with exit code 0, and the
longest job took 99 s. 109 jobs succeeded on changing files, but only 3 of them read between one and three files; on one machine, 56 did.
All 124 responses with status 500 answered a request for the result of a job that its client had cancelled. The 173 of the
previous run remain unconfirmed, because its history was not kept.

The **uncommitted tests** took their expected policies from 0.4.0 or the reference: teams with several shards each through rolling restarts,
manifests of 11 MB whose acceptor is paused or restarted, and one or two slow holders of `local://` files under load.

| Finding | How it was found | Action |
|---|---|---|
| Since 0a0781e, a small job with a large shard ended the small jobs' threads of a worker with little memory. With one thread and 512 MiB, a job that 0.4.0 finishes in 2.1 s was unfinished after 30 s, as was every smaller one | Load beside jobs of 10^10 rows | 5f10ccc. It now takes 1.4 s |
| After a restore under load, a job of the backup never resumed: the cleanup read its outcome in the old store, and removed its index entry from the restored one | CI. That test then failed in 6 of 49 repetitions, each with the entry missing | 9e8545a, after which 80 of 80 passed. A crash between the removal and the repair would still lose the entry |
| A 0.3.0 worker that resumes a newer worker's job refuses it for ever, because it cannot read the inventory. 0.4.0 has this too | The upgrade tests with the real 0.3.0 | The manual now says to stop all such workers first |
| With `--memory-limit 128MiB` beside two jobs of 10^10 rows, a small job stayed in validation for the 120 s of the test. Its members were evicted in turn for completing no task, and later jobs stayed queued | The same load, which passes with 200 and 512 MiB | Open. Probably no thread for small jobs fits, so they wait for a whole task of a large job |

Not covered: a replaced file whose offset index differs while its size does not, a worker that is slow because of its processor
rather than signals, and two releases on several machines. No mutation confirmed that the new tests detect a defect.

## Release 0.4.0

A model that had written none of the product made this check. It then wrote the two fixes below, which nobody else reviewed.

| Commit | Run | Jobs under load and faults | Succeeded, refused, cancelled | Succeeded with a new epoch, a later join, teams, steals, a guess | Violations |
|---|---|---|---|---|---|
| 5854a8c | 13 machines | 451 | 343, 57, 51 | 49, 23, 113, 103, 160 | 0 |
| 41b9ab9 | Random faults, seeds 9300 to 9304 | 1,227 | 940, 191, 96 | 225, 156, 0, 145, 267 | 0 |
| 41b9ab9 | Changing files and workers, seeds 9300 to 9302 | 702 | 585, 71, 46 | 100, 67, 218, 193, 282 | 0 |
| 7dd1bb8 | 13 machines | 437 | 352, 42, 43 | 34, 16, 108, 95, 144 | 0 |
| 7dd1bb8 | Random faults, seeds 9400 to 9404 | 1,096 | 812, 204, 80 | 262, 190, 0, 153, 205 | 0 |
| 7dd1bb8 | Changing files and workers, seeds 9400 to 9402 | 646 | 538, 64, 44 | 62, 45, 236, 183, 286 | 0 |

The rows with seeds come from two runs of all 477 tests of `tests/fault/` on 8 cores. 7dd1bb8 has the final `src/`.
There, 435 jobs succeeded on changing files, and 48 of them read between one and three files of six or more.

All tests passed at 41b9ab9, and 471 at 7dd1bb8. The other six waited for a repair at level 2, which the larger sample had
moved to level 3, so they injected no fault. They pass with the fault at level 3, and no other change.

**13 machines** of two cores each: 12 workers with a reduction radix of 4 and mutual TLS, and one for a default MinIO and the
clients. Six submitters ran for about four minutes:

- the 17 cases from `local://` replicas, four of them from S3, and one from single copies that nothing had synced before the
  inventory; all also with `team_size` 2, 3 and 8
- two changing inputs on S3: 176 jobs succeeded, and 16 of them read under 80% of the input's bytes
- generated rows with 400 features on all workers: 8 jobs of 12 or 16 million rows, and 2 of 68 million, which guess by default.
  Their expected policies and fingerprints came from release 0.3.0. Workers joined three of them within the pass at level 0

The faults followed a fixed schedule: a rolling restart, an even split, a one-way partition, 10 workers that left and returned,
three workers cut off from the store, a paused machine, two workers stopped 90% of the time, a three-way partition, and four
power losses: of one worker, of the store, and two of all machines. No worker exited by itself, and all 22 drains ended with
exit code 0. The longest job took 140 s, through three power losses.

The run at 7dd1bb8 used the same scripts for 140 s, but the author of the last two source changes ran it. Its faults were the rolling
restart, the even split, the one-way partition, the 10 returning workers, the two slow ones, and power losses of one worker and of
all machines. All 22 drains ended with exit code 0, and the longest job took 57 s.

### Findings

No run returned a wrong policy, fingerprint, row count or refusal, or lost an acknowledged job or outcome.

| Finding | How it was found | Action |
|---|---|---|
| A job that left a worker and returned had two task queues with one activity recorder, which wrote past its last lane | A worker aborted in `free` in the first run of the new test. A second crashed in about 400 drains beside a large job | The recorder adds a lane. Then 769 such drains had no crash |
| Plans have no durability barrier, so after a power loss the store can accept a second plan of one epoch. Members of the two took each other's heartbeats for health, and the job never ended | Reading the source, then a simulation that hands out both plans | Such a message starts an epoch |
| A job no longer resumes when the only copy of a `local://` file is restored from elsewhere. It waits until it is cancelled | A changed test | Intended and documented |

### Wrong guesses

- The crash was first blamed on the order of destruction at exit. 764 drains without a large job beside the small ones showed
  nothing, even with freed memory overwritten: only small jobs' own threads let two queues run at once.
- Removing plans at random was expected to show the hang. 4,000 seeds did not: two proposers must race, with plans that differ
  and include each other's members. The directed test hung at once.
- The first count of joins included every job, because a first plan's reason is "N joined".

### Review of the tests changed since ce6b207

| Change | As strict? | Action |
|---|---|---|
| baa164a loosened the simulated rolling restart after it failed: 2 s for a drain, 11 final members, and tasks of half the length | No | The limit of 1 s and the first workload are back. That step ends before the last worker joins, so a longer one requires all 12. With teams of 4 the first workload takes 1.55x against the limit of 1.5x, and a drain in the longer one exceeds 1 s. Teams are therefore tested only with the short tasks |
| A restarted worker had to join at decision 2, and then by decision 3 | No | It must join within the step, at decision 1 |
| A slow member keeps 1/32 of a share, and a member that sends slowly is admitted again | The behavior changed on purpose. The bounds on lost time are the same | None |
| After seed 1380 exceeded its time limit, a simulated task costs at most one machine's share | The model was wrong: that job has one row on 17 machines, and paid 17 times. At 5af7aa3 all 6,000 seeds also pass with the old model | None |
| The tests of stealing block a victim's reads instead of throttling it, and no longer resubmit | Stricter: the steal is certain, and there are five points instead of three. But no test requires a steal of generated rows, and a thief's sum is held only as a teammate's | None |
| The simulated tests of stealing moved to `reduction_test.cc` | Yes: the same bounds. The count of returned tasks went with that message | None |
| A sum of other rows is refused only when it completes the tile, because a sender may now send several | Yes: the test also requires that nothing is scored before | None |
| The sample's fault points moved to its only step | Yes | None |
| The mutation tests have nine checks instead of four, and the unmutated run must also finish | Stricter | None |
| `tests/unit/counting/` follows the tile counter | Yes: every earlier case remains, and several shards and columns are added | None |
| The test of `local://` replicas restarts the holder instead of starting a copy | No: see the third finding | It asserts the new behavior. `test_local_replicas.py` covers failover to a replica |
| A job is no longer hidden from release 0.2.0 | That promise was withdrawn | None |

## Release 0.3.0

A model that wrote none of the product made this check. All runs in the table have the same `src/`.

| Commit | Run | Tests passed | Jobs under load and faults | Succeeded, refused, cancelled | Succeeded with a new epoch, steals, a guess | Violations | Longest job |
|---|---|---|---|---|---|---|---|
| 1b1756e | 12 machines | | 271 | 199, 38, 34 | 36, 36, 65 | 0 | 91 s |
| 1b1756e | All of `tests/fault/`, seeds 9100 to 9104 | 429 of 430 | 1,268 | 961, 210, 97 | 281, 125, 245 | 0 | 27 s |
| 82800cb | All of `tests/fault/`, seeds 9200 to 9204 | 430 of 430 | 1,403 | 1,066, 255, 82 | 229, 82, 266 | 0 | 20 s |
| 82800cb | Low memory | | 248 | 220, 0, 28 | 111, 84, 114 | 0 | 29 s |

The failed test is explained under "Wrong guesses". All simulations passed at 82800cb.

**12 machines** of one core each: 10 workers with a reduction radix of 4 and mutual TLS, a default MinIO, and the clients.
Seven submitters ran for 170 s. Besides the 17 cases, they submitted four of them from S3 and jobs of 7 to 9.5 million
generated rows with 400 features. The faults followed a fixed schedule: a competing process on two workers, an even split,
a one-way partition, a three-way partition, three workers cut off from the store, a paused machine, and five power
losses: of one worker, of the store, and three of all workers with the store. No worker exited by itself.

**Low memory:** four runs of 120 s with 4 workers of 256 or 384 MiB, on 1.5 million rows and 100 features from files or
generated, with and without strata. Two or three workers were throttled before each of 89 faults. The proxy counted 449
stolen batches whose results the thief kept, 530 that it returned, and 100 returned shard states.

**Admission order:** with five running and three queued jobs on three workers, the queued jobs started in order after a
worker was killed, paused or restarted, and after all were restarted. One run each.

### Findings

No run returned a wrong policy, fingerprint, row count or refusal, or lost an acknowledged job or outcome.

| Finding | Action |
|---|---|
| "Clients of either release work with both" was false. Clients and workers of 0.2.0 refuse the key `format`. Without it, the accepting worker's release decides between format 1 and 2, so a 0.2.0 client cannot get format 1 from upgraded workers | Documented |
| If another member takes over the save, the run report has no `workers`, and 0 for the figures derived from them: 4 of 216 jobs under S3 outages | Documented |
| After all three workers restarted, resumed jobs ran on one or two of them, because workers join only between steps | None: it costs only time |
| `check_promises.py prepare` failed with an import error, because only its function was tested | Fixed. The tests now run the command |
| The near tie and the wide jobs have under 65,536 rows, so they freeze in one round, and use format 1 | The job with strata has 72,000 rows and format 2 |

With the real 0.2.0 as `EXACTSPLIT_OTHER_RELEASE`, 7 of the 11 tests of `test_upgrade.py` fail. Five send it `format`, and
pass in a copy that omits the key. Two expect it to resume a later release's job, which `docs/deployment.md` excludes.

### Wrong guesses

- A throttled worker was expected to cause steals in any job. With 600,000 rows, 120 features and no split, 15 of 937 jobs
  had one. With 400 features and two levels, 78 of 967 did. Only counting them showed this.
- Two throttled members of three were thought too many to evict. At a load average near 70 both were evicted before the
  awaited message, so one new test failed without injecting its fault. Its job succeeded. Since 82800cb the test submits
  jobs until the message is sent, and checks them all.
- The checker first required the report's rows to sum to the input's. That found the empty reports, and was then removed:
  promise 2 concerns the policy and the status, whose row counts are still checked.
- A dropped message of a thief gave the right result in three tests, but each took over 20 s. The committed test corrupts
  the message instead, which starts a new epoch at once.

### Review of the tests changed since 26346e0

Every restored check passed at its first run.

| Change | As strict? | Action |
|---|---|---|
| e3fb1a7 replaced the fault tests of screening with those of guesses: 7 points instead of 5 | Yes, except that a resumed job could repeat its checkpointed guess | The first step after step 0 must be the first without a checkpoint |
| fc46273 made `unmount_store` leave an empty mount point | Stricter for that fault, but the outage tests no longer had an absent directory | They and the random faults have both |
| 7448e4e starts the read pipeline before its test's threads | No: threads no longer raced for the first request. The old request count was wrong for such a race | A second test keeps the race, and requires that each byte is fetched once |
| 62e88bd lets the mutation of the plan check search 6,000 seeds, not 300, and stops each search at its first wrong result | Yes for its purpose: the simulation runs those 6,000 seeds, so it detects that defect. The first is seed 334 | None |
| 62e88bd deleted two tests of rebalancing, with that feature | Yes: a member of half the speed must now cost under 2 s and no new plan | None |
| A simulated worker has three shards and a task queue, and an owner's state is always from the previous step | Yes: both follow the protocol, and stolen rows have a further safety check | None |
| `StragglerTest` went from 100 to 49 machines before its first commit | Yes: all 18 cases also pass with 100, losing at most 3.74 s | None |
| c896a95 divides the simulation into 32 CTest shards | Yes: the ASan preset selects the same eighth | None |
| Expected policies always come from the reference, the near tie pins format 1, and the upgrade fixture asserts two releases | Yes | None |

## Releases 0.1.0 and 0.2.0

### Findings

No run returned a wrong policy, row count or refusal.

| Finding | How it was found |
|---|---|
| A job stayed in the phase `save` for as long as only its root could not write to the store, although other members could | Reading the retry loop, then a test. Random faults missed it: their store outages affect all workers |
| A job never started while only its acceptor's `fsync` failed or blocked, because leases need no `fsync` | The same |
| After `cancelled` or `succeeded`, a worker without the store still reported `running` or `waiting` | Random faults, 1 run of the first 25; then a deterministic test |
| An acknowledged job was unknown (404) if the store's directory returned between a failed read and the test for that directory | Predicted from the source and thought too rare to occur; random faults then hit it on an overloaded machine |
| Two of three one-way partitions took 25 failure timeouts to resolve. The other partitions took under 2 | Test durations |

Commit 099ff61 addressed these. The repeated check showed one more hang: the plan's only member could not `fsync`, kept
its lease, and retried the save while two other workers were idle. Commit cb0e84f fixed it.

### Wrong guesses

- The first tests named phases `level0`, not `level 0`. They failed instead of passing without a fault, because each
  asserts its injection.
- "A resumed job never logs the first step" is false: members prepare step 0 before they receive the checkpoints. The
  test now requires that the checkpointed root level is not repeated.
- A root without the store was expected to block new plans too. The logs showed that another member writes them.

### Review of changed tests

A second model, which had written neither the product nor these tests, read every change to an existing file of
`tests/fault/` and `tests/integration/`. Every restored check passed at its first run, so no change had hidden a defect.

| Change | As strict? | Action |
|---|---|---|
| Checkpoint test: "never logs the first step" became "never logs level 0". This preceded its first commit, so only this journal records it | The original was wrong, but the replacement allowed validation and freezing to repeat | No checkpointed step after step 0 may begin, and no partial sum of any checkpointed step may be sent. One worker sends no frames, so only the four-worker case checks step 0 |
| a438a28 removed the store outage test's wait for `waiting` | No. A worker that cannot read the store must respond 503, but a full store is readable. The outage could also end before any attempt to plan | A full store must give `waiting` with the path. An unmounted one must give a logged failure and 503 |
| 5b16c34 dropped the cases in which the root loses the store at level 1 | No: 6 cases instead of 9 | Both phases, 12 cases |
| 95f7e1a replaced the inventory test with a paused peer by a unit test | No: that peer responds 503, so no timeout runs | Restored beside the unit test |
| 234cf22 resumes a paused `apply` worker after 35 of 45 parts, not 90 of 120 | Yes | That test sorts the ids, so a new one checks their order |
| c74257c lets the checker accept a refusal that names `faulty_file` | Yes: only tests that damage that file set it | None |
| a438a28 starts the 16-worker test at 40M rows, not 10M, and adds S3 outages; e4baa49 tests the checker's command on a real store | Yes | None |

The other changes add assertions, move code or follow a changed interface.

Comparing the documents with the product found these differences:

| Statement | Behavior | Action |
|---|---|---|
| Crashes only make a job longer | Two crashes on the same rows refuse it | Documented |
| Without the store, submission waits | The API responds 503, and commands retry | Documented |
| A job continues after its client fails | Only on `--cluster` | Documented |
| Validation covers every row and names the values | Rows that pass the filter, and 100 values for each column | Documented |
| `apply` waits for an unreachable output | It is refused if the directory disappears | Documented |
| Exit code 4 of `verify` is a difference | `chmod` on an input file during the rerun gave "the data differs" for equal bytes, because every refusal counts as one | Fixed: it exits with 2. A refusal after two reader crashes gave 4 until 0.2.0 |

A third model, which had also written none of the product or tests, reviewed that fix, the only change to `src/` between
4bbf420 and 00816ef, and found no defect. After a refusal, `verify` lists the input again and reports a difference only
if the inventory digest is unchanged. A new fault test requires exit code 2 after `chmod`, and the integration test that
requires 4 for an unknown treatment still passes. The only other change to `tests/` renames a constant.

A fourth model, also no author of the product or tests, read the changes from 644adad to dc38043 (0.2.0) in `tests/fault/`,
`tests/simulation/` and the build's test configuration. No test became less strict. `.ci/` and the presets are unchanged.

| Change | Why it is as strict |
|---|---|
| The bodies of the node fault and partition tests moved to `faults.py` | The cases, waits and assertions are the same |
| `suspend_phase` counts a phase's steps, and the proxy ignores the release field of a header | The default offset selects the same step, and a test still fails if no frame matches |
| The random load has 11 cases instead of 9 | It needs 125 jobs instead of 100, so no case becomes rarer in a run |
| A simulated owner's state is from one or two steps earlier, not always one | The safety check requires the tiles of the step that the layout names, as the protocol now does |
| The 1,000-worker simulations have their own CTest shards | The two filters are complementary, so the release preset runs every test. The ASan shard had 5 tests and none of these at 644adad too |

### Results

| Commit | Run | Tests passed | Jobs under random faults | Succeeded, refused, cancelled | Violations | Longest job |
|---|---|---|---|---|---|---|
| 09471d4 | 13 machines | | 232 | 159, 55, 18 | 0 | 85 s |
| 853b86c | All of `tests/fault/`, seeds 0 to 4 | 184 of 184 | 974 | 701, 213, 60 | 0 | 21 s |
| 853b86c | Seeds 7100 to 7104 and 7200 to 7204 | 12 of 12 | 1,421 | 1,047, 280, 94 | 0 | 53 s |
| 4bbf420 (the same `src/`) | All of `tests/fault/` with the restored and new tests, seeds 7300 to 7304 | 226 of 226 | 1,163 | 809, 278, 76 | 0 | 21 s |
| 00816ef | All of `tests/fault/`, run once, seeds 7400 to 7404 | 227 of 227 | 717 | 503, 163, 51 | 0 | 16 s |
| dc38043 | All of `tests/fault/`, run once, seeds 8100 to 8104 | 316 of 316 | 1,214 | 914, 217, 83 | 0 | 10 s |

The workload includes invalid jobs and cancellations, and the checker requires that cause for each such outcome.

The 13 machines were 12 one-core workers and a default MinIO (no `chattr`), with mutual TLS. Six submitters and the
readers ran for 200 s. The faults were an even split, a one-way partition, a paused machine, three workers cut off from
the store, three power losses of all 13 machines under load, and two destroyed machines. Every job was audited afterwards.
The product's author, also a model, made that run. The other runs used one shared machine: 32 cores for
00816ef, and 16 for the rest.

At dc38043, the tests of that release's other promises and all simulations also passed, each run once in the release build.
So did the 10 tests of `test_upgrade.py` with the real 0.1.0 executable as `EXACTSPLIT_OTHER_RELEASE`.

## Not covered

- Power loss needs real machines: see `check_promises.py --help`. Here, a failing `fsync` shows only that the barrier runs.
- Each round of random faults restarts the whole cluster, which would end a hang before the client's timeout of 120 s.
  Hangs are detected after the last restart, by the single-fault tests, and beside a large job.
- A seed fixes the faults and the clients' choices, not the interleaving. `EXACTSPLIT_FAULT_SEED` selects other seeds.
- `apply` has no test under power loss, or with faults of an S3 output. The random load submits only training jobs.
- Upgrades: by default, as in CI, the other release is the same code with another version number. No committed test has a command-line
  client of the other release or random faults with two releases, or asserts a worker's `release` field or
  the restart from the first step.
- Shutdown: the test allows 25 s for the promised 20 s, and blocks `fsync` in a directory store, not an S3 request.
- Refused saves: the test uses one worker and an object of an unknown format, not HTTP status 403. That other members take
  over is tested only for a full disk and a failed or blocked `fsync`.
- Memory refusals are tested on one worker without faults, and not in `verify`. The example limits in `docs/cli.md` have no test.
- No test asserts that repeated work is not progress for `--timeout`.
- No check on machines had more than 12 workers, so relays and evictions at hundreds of members are only simulated here. Only two
  jobs there guessed by default, and only one of them met faults.
- Teams were forced by `team_size`, and are counted from that parameter. No job under faults chose them by itself, as far as the
  record shows. Only passes with row sums and enough tiles have stateless tiles, and the report does not show them.
- Files change only between a submitter's jobs, and only as Parquet. On machines they changed only on S3. Their shards are
  far smaller than 2^21 rows, and their bins never spill to disk.
- Nothing limits memory, bandwidth or S3's request rate in the random load. The run with low memory was not repeated for 0.4.0.
- Admission order under faults was checked once, without a committed test.
- Restores were tested only in a directory store. Crash records do not name their job record, so two reader crashes of a
  job that a restore lost could refuse a job that reuses its request id. That follows from the source, and was not reproduced.
