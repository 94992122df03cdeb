# Absence in the cluster's own store

When MinIO restarted on an empty volume, workers answered 404 for acknowledged jobs, and a waiting `result` exited with 2.
The marker `clusters/CLUSTER_ID` was checked after S3 writes, but not when a lookup found nothing. The same absence could
refuse a job for a missing manifest.

The server can change its volume between any two requests, and the client's retries hide the restart. These options were
compared by reasoning, and only the last was built:

| Option | Requests for a miss | Result |
|---|---|---|
| Check in the HTTP handler before a 404 | 1, and 2 for a 404 | Misses job refusals, and the status "running" for a finished job |
| Check in parallel with the lookup | 2 | Wrong if only the lookup is retried after the restart |
| Check after the lookup | 2 | Wrong if the own volume returns in between, as at the end of a restore |
| Lookup, check, lookup. For a listing: check, listing, check | 3 | Right unless the volume changes twice within these requests. Chosen |

The checked form is the default of `Store`. Leases, the index of unfinished jobs and the listings of recovery state only
cost time if an object is missed, and make up the idle traffic. They use `probe_object` and `probe_prefix`, which cost one
request as before. A put now checks the marker in parallel with its HEAD request, so an empty volume gets no records.

A whole `run` of 200 rows with its store on a local MinIO took 0.220 s before and 0.223 s after: medians of 15 alternating
runs on a loaded machine, at most 0.266 s and 0.268 s. A second series gave 0.199 s and 0.211 s.
A remote S3 was not measured.

There was a second cause: `run` or `result` with `--store s3://...` created the marker on the empty volume,
which would make running workers trust it. S3 stores are now recorded beside the credentials, as directories were.
