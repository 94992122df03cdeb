# Reusing bins after files or workers change

In 0.3.0, cache keys named the inventory and a range of its row numbers, and each job divided the rows anew. After one
worker or file was added, the next job read 92% to 100% of its input again.

## Options

| Option | Outcome |
|---|---|
| Shards at fixed positions of each file version, with small files in groups | Rejected on paper first, and then [by measurement](#fixed-cuts). To balance members within 3%, each needs tens of shards, where a small job has one |
| Keep each cached shard as a range of its own in the plan | Rejected on paper: every change cuts a shard, and nothing joins the pieces again |
| Leave shards as they are, and copy cached bins into new shards | Chosen. A job on new workers has the same plan and shards as before |

The chosen design has three parts.

**Keys.** A shard's `RowIdentity` lists its files' digests and its positions in them. Bins, classes, strata, fingerprints
and checked columns are cached under it, and parsed CSV blocks under their file. The inventory's digest had covered five
things that do not follow from a shard's own files, and each needed its own treatment:

| Dependency | Treatment |
|---|---|
| The reader version | In the read rules' digest |
| Every read checks the columns of files without rows | Their schemas are in that digest too |
| A partition column's type is inferred from all files | A file's digest covers its resolved partition values |
| The fingerprint hashes a row's stratum index, which another file's new stratum shifts | Its key has all strata |
| A class summary holds the row numbers of unknown labels | It is recomputed if it has any and the shard has moved |

The profile's label sample selects rows by number, and the confounding check's verdict is about all rows, so they keep the
inventory in their keys.

**Copying.** A worker's `ShardHistory` lists its shards in the latest plans. A shard that is not cached copies the bins of the
cached shards that it overlaps, and reads only the remaining rows. Classes, strata and checked columns are not copied: a
changed shard reads those few columns again. Copying classes took 35 lines and saved 0.4% of the input. A guessed job also
reads its sample again.

**Affinity.** A poll reply names the rows that the worker had in its latest job on any of the files, which is a few ranges.
The first plan starts from those and moves the excess. If a member would then get about 8 more ranges than in a new division,
it moves nothing, and if that leaves an imbalance over 1/16, it divides the rows anew. So fragments cannot accumulate. To
translate its rows after files have changed, each worker reads the new inventory from the store during the poll; only jobs
with a stored manifest pay that. A job that needs few of the cluster's workers selects them by the input's directory instead
of its inventory.

## Four workers and a fifth

`bench/cache_reuse.py`: `input_bytes_read` as a share of the files' size, with a stored manifest, 4 and then 5 workers, and 30
realistic Parquet files unless noted. One run each; the last column is the worst of three steps that each drop the first file and
add a last one. In every run, the members' row counts were equal to three digits.

| Input | A worker joins | A file is replaced | The window advances |
|---|---|---|---|
| 3M x 50, release 0.3.0 | 100% | 100% | 100% |
| 3M x 50 | 21.9% | 3.3% | 3.3% |
| The same as `local://`, with replicas everywhere | 21.9% | 3.3% | 3.3% |
| The same on S3 | 25.5% | 3.4% | 3.4% |
| The same in 3,000 files | 19.7% | 0.0% | 0.0% |
| 1.5M x 50 CSV | 20.0% | 3.3% | 3.3% |
| 60M x 16 | 20.3% | 3.4% | 3.4% |
| 9M x 150, 640 MiB a worker, spilled | 24.1% | 4.5% | 3.9% |
| 6M x 150, 768 MiB a worker, no disk | 20.5%, 23.0% (two runs) | 3.3% | 3.3% |
| The same without erasing copied bins | 171% | 23.6% | 23.3% |

The last row is why a worker whose bins exceed a quarter of its cache erases a source once its own shards have copied it.
Otherwise the copies evict sources that are still needed, and the used sources then crowd out the copies. The cost is that
two jobs which alternate between overlapping inputs on such a worker read their difference each time. With more room, both
copies stay.

A first job pays for hashing its files' identities. Three alternating runs against a build of a few commits earlier, without a
manifest, on one 16-thread worker of a busy machine, with equal policies:

| Input | Before | After |
|---|---|---|
| 2M x 20 in 10,000 files | 1.46, 1.44, 0.94 s | 1.47, 1.49, 1.02 s |
| 2M x 1,000 in 16 files | 1.71, 1.53, 1.34 s | 1.30, 1.18, 1.17 s (this change cannot explain a gain) |

## Twenty workers and five more

On 25 machines and S3, the job after the join read 114% of what the first had read, and 21% after one file was replaced.
`bench/cache_reuse.py --storage s3 --workers 20 25 --threads 1` reproduced the join with 111%. I had tested only shares of many
row groups; these have 1.5. I suspected that the affinity was discarded, but the run reports showed that it was kept.

| Cause | Evidence | Change |
|---|---|---|
| Thin pieces | Each old worker gave up 30,000 rows, and a read fetched each chunk from its start. The new machines read 85% of the input for 20% of the rows | Reads use the file's [offset index](read-pipeline.md#offset-indices). Neighbors give up adjacent rows, which halves the pieces |
| Stealing | Warm machines stole from the cold ones, and read 46%. A victim has prefetched those columns, and needs them in the next pass | The first plan marks cold members if another is warm. They report no backlog in a step in which they read input |
| A new division | From 16 to 17 workers, the new one needed 16 ranges, so all rows moved: 73% | Adjacent pieces make that 8 ranges. A worker that would need more stays without rows |

The changes were measured together. Files without an index show what the others gain alone. Shares of the files' size
after the join / after the replacement, in single runs with one-thread workers, whose row counts were equal to three digits:

| 30 files of one row group | 4 to 5 | 16 to 17 | 20 to 25 |
|---|---|---|---|
| 3M x 50 on S3, before | | 72.8% / 6.7% | 110.8% / 7.6% |
| The same on a shared path, before | | | 31.3% / 5.1% |
| 3M x 50 on S3 | 20.5% / 3.4% | 11.8% / 3.4% | 20.9% / 3.6% |
| The same on a shared path | 20.4% / 3.4% | 11.8% / 3.3% | 21.3% / 3.6% |
| 15M x 16 on S3 | 20.8% / 3.5% | 8.3% / 3.4% | 21.4% / 3.5% |
| 3M x 50 on S3, with pyarrow's defaults: dictionaries, no index | 20.3% / 3.4% | 25.9% / 3.4% | **33.8% / 10.1%** |
| 15M x 16 on S3, the same | 25.5% / 3.4% | 22.8% / 3.4% | **33.3%** / 9.5% |

The two misses are near the limit of a balanced plan: 20 workers must give up rows, two of them share a row group, and so 10
of 30 are read. Moving only whole row groups would leave the new workers idle. Fetching bins from their former holder would
read no input with any layout, but needs a transfer between peers. Not built.

The costs:

- A cold member that is also slow gets no help in that step, and a job after a join takes about as long as a cold one.
- The tolerated imbalance rose from 4% to 1/16, and a unit test's limit with it. Each further range costs a member of the job below 8% or more, so 10 ranges are
  far worse than an idle twentieth worker.

A first job on S3 still steals while all members wait for input, and read 1.4 to 1.9 times these small inputs.

## Fixed cuts

I cut the plan's ranges at multiples of a row count, which shows the cost of fixed cuts without building their assignment.
CPU seconds of a second job with cached bins, in three alternating runs on a busy machine:

| Input | Rows a shard | Shards a member | CPU seconds |
|---|---|---|---|
| 2M x 500 on 16 workers | 125,000 (as released) | 1 | 6.2, 5.8, 5.5 |
| | 31,250 | 4 | 8.3, 7.8, 7.2 |
| | 15,625 | 8 | 10.0, 10.1, 8.5 |
| | 3,906 | 32 | 24.3, 18.4, 20.7 |
| 3M x 50 on 20 workers | 150,000 (as released) | 1 | 1.3, 1.3, 1.4 |
| | 20,000 | 8 or 9 | 2.1, 2.0, 1.8 |
| 2M x 500 on one worker, with freezing | 2M (as released) | 1 | 6.0, 6.1, 5.8 |
| | 15,625 | 128 | 311, 363, 341 |

Fixed cuts cannot depend on the number of workers, so one worker would get the shards that 16 need. Cuts at row groups
leave members of the second input with one or two of them. Neither would have removed the first two causes above.

## Memory for each shard

Under a limit of 256 MiB, 2 x 10^11 generated rows took a worker to 282 MiB. It now keeps at most 4,096 row identities and
records at most 1,024 shards of a plan. The protocol's lists of shards, about 84 bytes each and more for running tiles, are
charged to the cache: 221 MiB. The charge ends at half of the cache, so 3 x 10^11 rows still reach 280 MiB.
