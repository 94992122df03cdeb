# `gc` removes only what it can prove is its own and old

An independent tester made `gc` of 0.6.0 remove new results and users' files, and found that it could not run on a full store.

## Age

| Option | Verdict |
|---|---|
| Only the store's clock | A store whose clock was slow when it wrote, or a restore with old times, would lose new results |
| Refuse a skew above a limit | Says nothing about the clock of the worker that saved the job |
| **Both clocks must agree** | The cutoff follows the earlier of the store's and the worker's time. An object's modification time and the time that it names must both precede it |

The store's time is the modification time of a probe. My first version took that as it was, and `--older-than 1ms` then kept a second's jobs on MinIO, whose listings arrive in whole seconds. It now allows that second.

Only `M` is refused. A bare number stays seconds: it is documented, and the Python client and scripts pass it. The cutoff is printed.

## Ownership

A key must have the form of its kind, and the object must be empty or begin with the store's header. That costs one more request for each removal on S3. Refusing a store that holds other files
would have locked users out of existing stores. `cluster up` had the same mistake in `leases/`, which is a likely name at a lender.

## A full store

Each removal of saved data begins with a write: the audit entry, a tombstone or a marker. None can be dropped, so `gc` must free space without one.

- Footers and plans can be recomputed, so they need no proof and no audit entry. They suffice for a store's first run.
- Later runs may find none, so each run leaves a ballast of 256 KiB. Writing it with every new store would slow each first `run`.
- A temporary worker needs a lease, so `gc --store` frees that space itself if its worker does not start.
- The trash copy of a large manifest needs that manifest's space. If its put fails, the run scans again, removes the keys, and writes the copy from memory. A crash in between harms only a job of 0.6.0 that has stored the same object since that scan.

Tested on tmpfs. A full MinIO was not tried: by its source, it takes no write below 1% of free space, which the ballast restores only if MinIO itself has filled the drive.

## Duplicates

A default run halved the space of manifests, and left a succeeded job one flipped bit from losing its bundle. The kind is gone, not optional: it needed claims of its own, and its removals could be late too.
A wide job's manifest again takes 74 MB instead of 37 MB. A store that 0.6.0 has collected keeps one copy until a job cites or freezes that manifest again.
