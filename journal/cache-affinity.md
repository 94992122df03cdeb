# Reusing bins after files or workers change

In 0.3.0, cache keys named the inventory and a range of its row numbers, and each job divided the rows anew. After one
worker or file was added, the next job read 92% to 100% of its input again.

## Options

| Option | Outcome |
|---|---|
| Shards at fixed positions of each file version, with small files in groups | The first design; rejected on paper. To balance members within 3% and give a fifth worker a fifth, each member needs tens of shards, where a small job has one. Each shard has a fixed cost for each column, and an input of several shards no longer freezes in one round. A replaced small file also invalidates its whole group |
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

**Copying.** A worker's `ShardHistory` lists the shards that it has seen. A shard that is not cached copies the bins and
classes of the cached shards that it overlaps, and reads only the remaining rows. Strata and checked columns are not copied:
a changed shard reads those few columns again. A guessed job also reads its sample again.

**Affinity.** A poll reply names the rows that the worker had in its latest job on any of the files, which is a few ranges.
The first plan starts from those and moves the excess. It ignores them all if a member would get 4% more rows, or about 8 more
ranges, than in a new division. So fragments cannot accumulate, but a seventeenth worker of a small job causes a new
division, of which only the overlap is reused. To translate its rows after files have changed, each worker reads the new
inventory from the store during the poll; only jobs with a stored manifest pay that. A job that needs few of the cluster's
workers selects them by the input's directory instead of its inventory.

## Measurements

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
