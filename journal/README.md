# Journal

Each entry records one design decision: the problem, the options with their measurements, what failed, and the choice. Entries
describe the code at their time. [bugs/](bugs/) has one entry for each bug, named by its subject. Models wrote this project: the testers and
reviewers in these entries are model instances that did not write the code in question. [Verdicts on the known bugs of release 0.6.0](known-bugs.md) lists what is fixed and what is open.

## The search

- [Binning](binning.md)
- [Exact freezing](exact-freezing.md)
- [Counting](counting.md)
- [Counting prepared blocks](prepared-counting.md)
- [Counting order](counting-order.md)
- [The cost of a prepared pass](prepared-pass.md)
- [Count encoding](count-encoding.md)
- [The class layout and the statistic interface](statistic-interface.md)
- [Amounts, weights and propensities as integer sums](sums.md)
- [A policy's value on logged rows](logged-evaluation.md)
- [Tile shape and shard state](tile-shape.md)
- [The streamed pass](streamed-pass.md)
- [Guessing the tree](speculation.md)
- [Screening features in coarse bins](screening.md)
- [Sibling subtraction](sibling-subtraction.md)
- [Keeping histograms for later jobs](kept-histograms.md)
- [Scoring candidates in floating point](scoring-filter.md)
- [Exact ties](exact-ties.md)
- [A fingerprint that is finished with each tile](fingerprint.md)
- [Strata in one pass](strata.md)
- [Runner-ups and fixed splits](steering.md)
- [Budgets as a multiple-choice knapsack](budgets.md)
- [An exact search for budgets](exact-budgets.md)

## Input

- [One read pipeline](read-pipeline.md)
- [Decoding Parquet from pages](parquet-decoding.md)
- [From Parquet pages to bins](parquet-to-bins.md)
- [The whole cost of a first search from local Parquet](first-search.md)
- [Where a first search's time goes on 24 machines](first-search-on-machines.md)
- [New pages or the disk, in the first pass](first-pass.md)
- [The later levels of a first search](later-levels.md)
- [Cold worker-local Parquet](local-parquet.md)
- [Many small Parquet files](small-files.md)
- [Footers and file lists of very many files](footer-batches.md)
- [Reading Delta Lake and Iceberg tables](reading-tables.md)
- [Resolving an Iceberg snapshot](iceberg-resolver.md)
- [Which state of a table a job reads](table-identity.md)
- [Reading CSV by row range](csv-reading.md)
- [One viewer for each path](path-viewer.md)
- [Noticing a changed input file](input-versions.md)
- [Reading from a throttled S3](s3-throttling.md)
- [The CPU time and the number of requests to S3](s3-reads.md)
- [Large ranges from many S3 objects](s3-ranges.md)
- [Read windows](read-windows.md)
- [AWS profiles: keys, processes and endpoints](aws-profiles.md)
- [The SDK's credential chain does not replace our provider](aws-credential-chain.md)
- [Only process isolation bounds the workers that a crashing file ends](reader-isolation.md)
- [Spellings of a category](category-spellings.md)
- [Declared types](declared-types.md)
- [`input.reader_version` served both users and `verify`](replay-rules.md)
- [Review of the checks against wrong results](input-review.md)
- [Input that no reader can decide](undecidable-input.md)
- [Synthetic data](synthetic-data.md)
- [The realistic synthetic model](realistic-model.md)
- [Pruning by the filter](filter-pruning.md)

## Memory and caches

- [The worker cache](worker-cache.md)
- [Cache keys come from the rules that a read uses](cache-keys.md)
- [Stripes and blocks](blocks.md)
- [The block store, `prepare` and blocks in shared storage](block-store.md)
- [Bins that do not fit in memory](bin-overflow.md)
- [Reusing bins after files or workers change](cache-affinity.md)
- [Holding the memory limit with large histograms](memory-limit.md)
- [Bounded mergers](bounded-mergers.md)
- [Small jobs beside a large one](small-jobs.md)
- [Priorities, fair shares and one admission rule](scheduling.md)
- [Shared scans](shared-scans.md)
- [One order for the waits between jobs](order-of-waits.md)
- [A working day: reuse, shared scans and priorities together](working-day.md)

## Reduction and placement

- [Peer transport and TLS](transport.md)
- [Reduction radix, and spilling against recomputing](reduction-radix.md)
- [Teams](teams.md)
- [The grid](grid.md)
- [The grid on real machines](grid-on-machines.md)
- [Where the time goes at full size](full-size.md)
- [The short steps around the pass](short-steps.md)
- [Blocks and the grid against release 0.5.0](blocks-against-release.md)
- [Shuffling blocks with little room](block-room.md)
- [Requests between members](member-exchange.md)
- [A late reply is not an absent one](late-replies.md)
- [Searches heal any layout of blocks](block-layouts.md)
- [Slow disks and power losses on 24 machines](blocks-on-machines.md)
- [Routing rows whose columns other members hold](distributed-routing.md)
- [Task stealing](task-stealing.md)
- [The end of a prepared pass](pass-tail.md)
- [Slow and stalled disks under prepared searches](slow-disks.md)
- [The pass subtracts from its guess's histograms](guess-histograms.md)
- [Segments from one byte for each row](segment-keys.md)
- [What limits a holder at the full-size load](holder-limits.md)
- [Stored anchors](stored-anchors.md)
- [Balancing rows by measured rate](load-balancing.md)
- [Stragglers and cold starts](stragglers.md)
- [The first job and the start of a job](first-job.md)

## Failures

- [Recovery protocol](recovery-protocol.md)
- [Checkpoints within a step](tile-checkpoints.md)
- [Progress within a tile](slices.md)
- [Histories](histories.md)
- [Joins, restarts and slow members within a step](membership-within-a-step.md)
- [Machines that come and go](churn.md)
- [Many workers on each machine](overload.md)
- [The recovery bound, and an audit of waits](recovery-bound.md)
- [Which waits for input may end](ending-waits.md)
- [Workers of two releases](rolling-upgrade.md)
- [Checking the promises on real processes](promise-check.md)
- [Copying `local://` files between workers](replication.md)
- [A digest for a `local://` file with one holder](restored-local-files.md)
- [What replicas cost a job without faults](replica-cost.md)

## The store

- [Keeping the store off the critical path](store-traffic.md)
- [Round trips of a small job, and listings of a large store](store-round-trips.md)
- [The status of a running job during a store outage](status-in-outage.md)
- [Absence in the cluster's own store](store-identity.md)
- [Plans need no durability barrier](plan-durability.md)
- [Checks of a policy against the store](stored-policies.md)
- [Bundle format](bundle-format.md)
- [A request that timed out may take effect at any later time](late-requests.md)
- [`gc` removes only what it can prove is its own and old](gc-proofs.md)
- [What no release can repair after a rollback or a restore](rollback-and-restore-limits.md)
- [Where a command may write](outputs.md)
- [What a `_SUCCESS` proves](output-signature.md)

## Analysis and deployment

- [Checking the columns that are not features](checked-columns.md)
- [Checks of an evaluation](evaluation-checks.md)
- [False effects that the input's own columns expose](inferred-checks.md)
- [Checks that ignore names](name-blind-checks.md)
- [Confounding that no single column shows](joint-confounding.md)
- [One path for the checks of labels, amounts and weights](outcome-levels.md)
- [Confounding along the fractional part of a number](fractional-parts.md)
- [An evaluation's checks in training](training-checks.md)
- [Checking propensities without a feature](propensity-calibration.md)
- [Recognizing training rows](training-overlap.md)
- [The cost of an evaluation](evaluation-cost.md)
- [Qini curves](qini.md)
- [Repeated rows](repeated-rows.md)
- [A design effect for repeated customers](subjects.md)
- [Champion and challenger](champion.md)
- [Refusing drift in `apply`](drift-refusal.md)
- [The output units of apply](apply-output.md)
- [SQL export](sql-export.md)
- [SQL for PostgreSQL and Spark](sql-dialects.md)
- [The Python client runs the program's commands](python-commands.md)
- [The exported SQL owns its scan](sql-scan.md)
- [Drift checks in exported SQL](sql-drift.md)
- [The HTTP server](http-server.md)
- [The trace](trace.md)
- [Process start](process-start.md)

## Access

- [Users' tokens](users.md)
- [The image, the chart and the default disk limit](kubernetes.md)
- [Retention, and real buckets](retention.md)

## Source

- [Source layers and reader rules](source-layers.md)
- [Releasing with Clang](compiler.md)
- [All checks on 8 cores](build-time.md)

## Measurements

- [The baseline](baseline.md)
- [Each stage against its limit](stage-limits.md)
- [Tuning the whole job on one machine](single-machine.md)
- [The serial time of a run](serial-time.md)
- [1,000 workers and 40 billion rows on one machine](one-machine-scale.md)
- [One machine: a36056b against release 0.2.0 (26346e0)](release-comparison.md)
- [What the fixes of release 0.5.0 cost](cost-of-release-0.5.0.md)
- [What the fixes after release 0.6.0 cost](cost-of-release-0.7.0.md)
- [First and later searches on real machines](many-searches-on-machines.md)
- [Single-machine figures before the final 0.6.0](earlier-figures.md)
- [Cluster figures of releases 0.3.0 to 0.5.0](earlier-cluster-figures.md)
