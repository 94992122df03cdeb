# Round trips of a small job, and listings of a large store

## Problem

`bench/store_latency.py` delays each store request by 200 ms. A job on 2,000 rows took 10.2 s, in a chain of 49 requests. Each durable
put was three (a lookup with the marker check, the put, the barrier), and so was each lookup of an absent object. The target is 2.5 s, or 12 requests.

## Changes

Each row adds one change, to a different part of the chain. Medians of three alternating runs with `--wait-ms 60000`, on a loaded machine.

| Change | Seconds | Gain by itself |
|---|---|---|
| Before | 10.20 (10.12 to 10.35) | |
| Submission: independent requests overlap, puts skip their lookup, and one barrier ends them while the job already runs | 7.37 (7.19 to 7.39) | 2.8 s |
| The inventory, the pin and the acceptor's first plan take one round trip each | 6.54 (6.52 to 6.65) | 0.8 s |
| Save: the same for the manifest, the copies, the marker and the outcome | 4.23 (4.23 to 4.29) | 2.3 s |
| A status request that awaited the save does not read it back | 3.66 (3.57 to 3.88) | 0.6 s |

With the clients' polls of 500 ms, it takes 4.12 s (4.08 to 4.88), and release 0.5.0 takes 10.03 s (9.98 to 10.06).

Durability is unchanged. On MinIO any later put is the barrier of an earlier one, so only the last put before an acknowledgment needs its own.
The marker is still checked before and after each sequence of puts. A directory store syncs each object as before. Keys that many workers compete
for, such as later plans, keep their lookup, because MinIO serializes the conditional puts of one key.

One rule is weaker. In a pool with at most 32 jobs, the two listings that count unfinished jobs overlap. The limit of 256 could be exceeded if over 220
earlier submissions all ended between those two requests.

## A second pass

The chain then had 17 requests, and 2 more if the clients' poll of 500 ms ended during the save. Each gain is a count from the benchmark's list of requests.

| Change | Serial requests saved |
|---|---|
| The lookup of a request id shares a round trip with the reservation. After a validation of over 1 s, both are repeated | 1 |
| The workers are listed during the submission. A listing that is more recent than the input's view serves its comparison | 1 |
| A new job probes for its outcome, without the three requests that prove an absence | None by itself, but it would have hidden one of the above |
| The save checks the record while it stores the manifest | 1 |
| A waiting status request outlasts a local save by up to 1.5 s | 2 |

Together, in three alternating runs, the job takes 2.85 (2.85 to 2.86) seconds, against 4.03 (4.03 to 4.04) before.

One behavior changes: an invalid submission with a request id now stores a reservation first, so it gets 503 instead of 400 while the store rejects writes.

A third pass puts the copies of a small manifest and inventory from memory, together with the manifest, and the save marker together with the probe for an outcome.
The copies still precede the marker, and are checked after it. The job takes 2.45 s (2.45 to 2.46) against 2.85 (2.85 to 2.86).

## What remains

The chain has 12 requests: the reservation, the count, the record, its entry, the inventory, the pin, the plan, the manifest,
the save marker, the copies' check, the outcome and the barrier. A job that cites a manifest also reads and copies that, and adds up to five lookups.

| Not done | Reason |
|---|---|
| Trust a recent marker check | It would assume that the server changes its volume at most once in that time, instead of once in an operation |
| Put the record and its entry together | A refused request's entry could become the record after a restore |
| Overlap the copies, the save marker and their check | A restore between them could leave an effective outcome without its bundle |
| Start the job while its entry is stored | Built, and gave 2.66 s. A job that was refused at once removed its entry during that put, which then failed the submission |
| Put the inventory and the pin together | After a crash between them, a job whose S3 input has changed would be refused |

## Listings

`list` read the keys of all records and all submissions, and each new worker listed all records, outcomes and job objects after its third scan.

| Option | Result |
|---|---|
| A new index in descending order | Rejected: release 0.5.0 does not write it during an upgrade |
| Search `submissions/` in growing time windows | Rejected without a measurement: a burst of jobs makes one window as large as the store |
| **Hints from the last complete listing** | Chosen. One has the times of the 128th, 1,024th and 10,240th latest submission, from which S3 lists with `start-after`. The other says when the pool last rebuilt its index |

A live backup may miss objects, and then copies hints that are false for it. So a hint names the marker's modification time, which a copy through S3
cannot keep. A copy of MinIO's files keeps it, and is repaired by the next periodic listing. Directory stores use no hints.

Among 10,000 jobs, at a load average above 100, `bench/job_listing.py` gives 0.56 s (0.48 to 0.57) for a new worker, and 1.73 s (1.64 to 2.05) for 0.5.0.
The first listing of a store takes 2.1 s with both. Among 100,000 jobs, a new worker took 0.54 s (0.38 to 0.78), and
the first listing 17.6 s. A run of that size beside 0.5.0 did not end within 10 minutes.
`test_large_store_is_listed_in_full_once_for_each_copy` shows that the records are no longer listed.

A repeated listing was no faster, from which we wrongly concluded that barriers cost little: 100 outcomes exceed their cache, so it also ran a barrier for each.
A listed job took eight requests, and now takes three: ranged reads of its record and its outcome, and its save marker after one barrier for all. Among 20,000 jobs
on 4 cores, a new worker takes 0.14 and 0.16 s against 0.32 and 0.33. Among 100,000 jobs on 8 shared cores it takes 0.17 s (0.16 to 0.22) against
0.34 (0.33 to 0.43), and 0.45 s (0.28 to 0.50) on 4 cores that tests also used.
