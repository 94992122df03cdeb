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

Release 0.2.0 adds these promises. Its random load also submits two screened jobs.

| Promise | File in `tests/` |
|---|---|
| Screening never changes a policy, also with ties and a full list of features | `integration/test_screening.py`, `unit/steps/screening_test.cc` |
| Coarse bounds contain the exact gain, and are equal on every instruction set | `unit/search/split_property_test.cc` |
| Promises 1 to 4 hold for worker faults, partitions and checkpoints in both steps of a screened level | `fault/test_screening_faults.py` |
| A plan has one release; a job survives a rolling upgrade with the same result; any worker answers for any job | `fault/test_upgrade.py` |
| Stored outcomes and bundles of 0.1.0 stay valid | `integration/test_golden_files.py` |
| SIGTERM ends a worker within 20 s although a store call is blocked | `fault/test_shutdown.py` |
| A refused save keeps the result, and is retried every 0.2 s | `fault/test_store_faults.py` |
| A job whose edges and histograms exceed `--memory-limit` is refused, and stays within the limit that the error names | `integration/test_memory_limit.py` |
| `verify` exits with 2 if its rerun is refused for a reason other than its rows | `fault/test_command_faults.py` |
| A completed task on any worker is progress for `--timeout` | `fault/test_command_faults.py`, `unit/protocol/peer_links_test.cc` |
| Rows are balanced a second time only for an outlier | `simulation/recovery_test.cc` |
| `apply` copies date, time and timestamp keys exactly | `integration/test_apply.py` |
| A client warns if `--workers` exceeds the cluster's size | `integration/test_command_line.py` |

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

## Findings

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

## Wrong guesses

- The first tests named phases `level0`, not `level 0`. They failed instead of passing without a fault, because each
  asserts its injection.
- "A resumed job never logs the first step" is false: members prepare step 0 before they receive the checkpoints. The
  test now requires that the checkpointed root level is not repeated.
- A root without the store was expected to block new plans too. The logs showed that another member writes them.

## Review of changed tests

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

## Results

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

At dc38043, the other files in the table for 0.2.0 and all simulations also passed, each run once in the release build.
So did the 10 tests of `test_upgrade.py` with the real 0.1.0 executable as `EXACTSPLIT_OTHER_RELEASE`.

## Not covered

- Power loss needs real machines: see `check_promises.py --help`. Here, a failing `fsync` shows only that the barrier runs.
- Each round of random faults restarts the whole cluster, which would end a hang before the client's timeout of 120 s.
  Hangs are detected after the last restart, and by the single-fault tests.
- A seed fixes the faults and the clients' choices, not the interleaving. `EXACTSPLIT_FAULT_SEED` selects other seeds.
- `apply` has no test under power loss, or with faults of an S3 output. The random load submits only training jobs.
- Upgrades: by default, as in CI, the other release is the same code with another version number. No test has a command-line
  client of the other release, `local://` input or random faults with two releases, or asserts a worker's `release` field or
  the restart from the first step. Workers are replaced while the job tries to save, not within a level.
- Shutdown: the test allows 25 s for the promised 20 s, and blocks `fsync` in a directory store, not an S3 request.
- Refused saves: the test uses one worker and an object of an unknown format, not HTTP status 403. That other members take
  over is tested only for a full disk and a failed or blocked `fsync`.
- Memory refusals are tested on one worker without faults, and not in `verify`. The example limits in `docs/cli.md` have no test.
- No test asserts that repeated work is not progress for `--timeout`.
- The screened jobs that are compared with the reference are small, so none has the 512 coarse bins of 2^26 rows or more.
  No test asserts that screening ends when a level has too many (feature, node) pairs for the cache.
