# Keeping the store off the critical path

The store is the only shared service, a put takes tens of milliseconds, and a listing of 1,000 keys takes MinIO about
0.2 s. Small jobs need few serial round trips, and large clusters need a request rate that does not grow with their size.

All figures are from one shared 32-core machine at a load average of 40 to 60, with a single-drive MinIO on loopback.
Options without a figure were rejected by reasoning and never built.

## Submission

An acknowledged job needs a record and an entry in the index of unfinished jobs.

| Option | Result |
|---|---|
| Index entry, then record | Two serial puts. A lone entry can never be removed safely, because the record's put may only be stalled. |
| Both in parallel, the entry being a copy of the record (chosen) | One put deep. Any worker completes a lone entry. |

| Store | Acknowledgment | Durable outcome of a root-only job on 6,000 rows |
|---|---|---|
| Directory | 4 ms (4 to 12) | 22 ms (19 to 110) |
| MinIO | 50 ms (32 to 82) | 180 ms (150 to 246) |

These are medians and ranges of 9 jobs on one worker.

## Leases

The first design let each reader derive the expiry from the number of leases that it listed. That is wrong when a
cluster shrinks: the survivors of 1,000 workers still renew every 16 s, and a reader that lists 10 leases expires them
after 8 s. So the key states the holder's own renewal interval.

Judging age against the reader's own lease has a similar flaw: after a store outage, the first worker to renew sees all
others as expired. So a reader does not count the time by which its own renewals were late.

200 idle workers on MinIO, 10 s after starting, made 88 puts and 8 listings (of leases and of unfinished jobs) a second.
Each of 10 listings in those first 10 s showed all 200. 1,000 workers were not measured here.

## Relaying objects

Every member needs the job record, the inventory and the manifest, which would be 600 reads for 200 workers. With the
relay, a whole job on 200 workers made 14 GET requests of any kind (one run, from MinIO's counters).

## Inspecting files

The planner cannot tell which files are cached or slow without touching them. So it starts alone, and shares the queue
with its peers only if less than half is taken after 150 ms. Time to the inventory of 64 uncached CSV files (1.3 GB) with
one-thread workers, in alternating runs:

| Workers | Time |
|---|---|
| 1 | 1,501, 1,103 and 1,242 ms |
| 8 | 482, 434 and 530 ms |

A peer's results stay in the peer's cache, so a later job on the same files may share the inspection again.

## An idle cluster

64 idle workers made 63 requests a second, which cost about $800 a month on S3. Longer leases alone would keep a dead worker
in every poll for two minutes. So only workers without a job renew rarely, and each probes its successor in a ring.
A worker that reaches none of six successors removes nothing, because it may be the one that is cut off.

Operations a second on a directory store, counted with inotify for 40 s, from 70 s after the start. One run each.

| | Lease puts | Lease listings | Job scans | A killed / paused worker's lease is gone after |
|---|---|---|---|---|
| 0.3.0 | 53.3 | 3.2 | 6.5 | 16.2 / 16.7 s, and expired after 8 |
| Idle leases, and scans at the square of the rank | 1.2 | 4.1 | 3.6 | 6.1 / 9.9 s |
| Half as many listings | 1.3 | 1.8 | 2.2 | 5.9 / 9.6 s |

The window fell between two rounds of renewals. In the long run they are about 2.3 a second.
