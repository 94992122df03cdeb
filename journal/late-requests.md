# A request that timed out may take effect at any later time

An independent tester delayed one DELETE of `gc` by 10.3 s, and a succeeded job lost its only manifest (`gc_delayed_delete_loses_manifest`).
[retention.md](retention.md) had assumed that a removal takes effect before its call returns, or never. The model is now: **each write and removal that was ever sent
may take effect once more, at any time**, even if the call succeeded through a retry, and even if its process is dead.

## Options

| Option | Verdict |
|---|---|
| Wait for the timeout, or for the signature's 15 minutes | Rests on a clock, and the server may stall after it has checked the signature |
| `If-Match` on the DELETE | A restored copy has the same bytes, so the same ETag. A directory has no such call |
| Keep the trash copy if an attempt of the removal failed | The first plan, and the smallest change. But the client cannot tell: libcurl silently repeats a request whose reused connection closes, and a gateway may retry. And `--include interrupted-runs` would remove that copy |
| Replace the object with a tombstone | On paper, a writer of 0.6.0 that has just checked the copy still loses it, and that digest could never be used after a rollback |
| Only keys that are never reused | Release 0.6.0 would find no manifest |
| **Generations** | Chosen. It needs no knowledge of which request failed |

## Generations

Generation 0 of an object is its two usual keys. Generation N is one copy at `outcomes/objects/generations/KEY,N`.

- `gc` stores the permanent marker `KEY,N,ended`, scans for references, and only then removes keys of generations up to N.
- A writer stores its reference, and then looks for markers. If the last one is N, it also stores generation N + 1.

A writer that misses marker N has stored its reference before that marker, so every scan that may remove generation N finds the reference. A writer that sees it relies on a key
that no removal has named. So a late removal can only hit a key that nobody relies on.

That argument needs no trash. I first meant to delete it, and kept it because a worker of 0.6.0 looks for no marker: during a rolling upgrade, only the copy and a scan after the removal protect its jobs.
So a run that removes content scans three times instead of twice. The middle scan also means that a current worker's bundle is never only in the trash, so a backup may be copied beside `gc`.
Claims are gone with the kind `duplicates`.

**Cost.** Three more lookups for a training job (one beside the pin, two beside the save's last check), which add no round trip. A save that copies a manifest or an inventory from the store reads it with its header, which is one
more round trip on S3. One empty object for each removal, for ever, and a third copy of an object that is stored again after a removal.

## Audit

| Request | If it takes effect late | Why nothing is lost |
|---|---|---|
| Removal of a manifest, an inventory or their retained copies | Hits an object that a job or an import has stored again | **Lost it in 0.6.0.** Saves, pins, `manifest import`, `inventory` and `replicate` store the current generation |
| Removal of a listing, by a default `gc` | Hits the listing of a queued job | **Refused the job in 0.6.0.** As above |
| Removal of a duplicate | Hit an import whose retained copy another run had removed | No longer sent |
| Removal of a generation's copy, a trash copy, `gc/detached/` or `gc/uses/` | Nothing | Nobody relies on an ended generation, and the other keys have a run's id or a time |
| Put of a content object, of a trash copy or of a marker | Revives garbage, or ends a generation that has ended | The next `gc` removes it. A trash copy gives the warning of an interrupted run |
| Repair of a content object | Replaces it | The key determines the content |
| Put of a tombstone | Replaces the outcome | That was decided, and no key of an outcome is ever free |
| Put of an outcome | Competes with a later one | Put-if-absent: the first decides, and nobody has seen another. After a restore, its save marker is absent |
| Put of a refusal for a missing object | Lands in a restored store that has the object | **Ended a valid job in 0.6.0.** It has a save marker now |
| Put of a record or an index entry | Creates a job whose submission got 503, or revives an entry | The client was told of no result, and its request id finds the job. A scan removes the entry of an ended job, and a tombstone ends a revived record |
| Removal of a record, an index entry, a pin, a plan or a checkpoint of an ended job | Nothing | The id never names an unfinished job again. After a restore it may: record and entry restore each other, and the rest is recomputed |
| Put of a pin, a plan, a checkpoint, a crash record or a `commit` | Competes, or leaves a leftover | Put-if-absent. `gc` keeps each `commit` |
| Removal of an earlier checkpoint, or of the probe of epoch 0 | Removes recovery state | Costs time |
| Overwrite or removal of a lease or a reservation | Revives a dead worker's lease, or hides a live one's until its renewal | No result depends on them |
| Overwrite of a hint, of `submissions/` or of `data_directories/` | Restores an older hint, or equal bytes | An older hint is one of an earlier listing |
| Overwrite or removal of `prepared/` | Names dropped blocks, or hides prepared ones | Blocks are a cache, and `prepare` stores the record again |
| Put of a token, a revocation, an owner's entry, a policy entry, an audit entry or file digests | Adds it | None is ever replaced. `gc` removes only old audit entries and the owner's entries of removed jobs |
| `apply`: put of a staged part or `_SUCCESS` | Leaves a hidden file | Its key is random, and readers skip it |
| `apply`: copy to a part, `_JOB` or `_SUCCESS` | Fails once its source is removed | Whoever reuses the prefix removes the staged objects first. Before that, it writes the same rows |
| `apply`: removal of a staged object | Nothing | Its key is random |

The rows without bold text are arguments from the source. The tests deliver those requests late that one job, one cancellation, one `apply` and `gc` send.

**Not covered.** A worker of 0.6.0 stores no later generation, so its jobs are as exposed as before. A backup from before a marker lacks that marker, so a removal that is delayed across a restore to the same bucket can still hit generation 0.

## Tests

`FaultHandler.postpone_request` answers 504 and keeps the request. `tests/fault/test_late_requests.py` postpones the first attempt of every write and removal, runs later commands, and then delivers
each request with a check after it. In `garbage_collector_test.cc`, a job or an import runs before each store call of `gc`, and then every removal so far is repeated.

The tester's load scripts, on a loaded machine, with one run each:

| Run | Result |
|---|---|
| `gc_load.py` on a directory, 60 s, alone and beside a worker of 0.6.0 | 150 jobs, 902 runs of `gc`, 16 kills and 13 pauses. No violation |
| The same on MinIO, 90 s, with 1,691 removals and 423 puts answered with 504 and delivered up to 8 s later | 82 jobs, 43 runs, 6 kills and 12 pauses. No violation |
| `gc_interruption.py` on a directory, alone and beside a worker of 0.6.0 | 124 of 124 scenarios, twice |
| The same on MinIO. The interrupted request arrives last, and so does a repetition of each removal | 124 of 124. Release 0.6.0 lost an inventory in all 12 scenarios of its requests 24 to 26 |
