# Users' tokens

## Problem

Up to release 0.5.0, one file authenticated workers and clients. Its holder could read any file of the workers, join the cluster as a
worker, and leave no trace. Replacing the file changed the cluster id, which stranded unfinished jobs.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| What is a token? | A random secret, whose SHA-256 names a write-once object. A marker revokes it, so one listing, at most every 5 s and only on demand, shows all changes | Signed tokens: they need the same revocation list, cannot be listed, and end with a rotation. A background refresh: it saves one round trip in 5 s, but an idle cluster would poll |
| A store outage | 503 after 5 s | The last known list, which leaves the revocation delay unbounded |
| Client certificates | None for users. The workers' token still needs the workers' certificate | One for each user: the CA's key is discarded, and existing clusters have none |
| Who creates tokens? | Only the workers' file | Admins, within their prefixes: a prefix that is a link would escape them, and reach the workers' file |
| Who sees an object? | Its owner is a name and a set of input prefixes. Another token must cover those | Comparing the job's `input.paths`: a link or a table's metadata may have led a stronger token elsewhere. Digests as capabilities: policies name them, and a guessed content confirms that another user has it |
| Where are files checked? | In `InputStorage`, on the descriptor that is then read, on each worker | At submission only: `local://` files and links differ between workers, tables on S3 resolve later, and a link can be replaced while the job is queued |
| A client's listing | Not accepted with a token | Checking its entries: every worker compares them with its own directories, and reports the names that differ |
| Submissions in the audit log | One put beside those that precede the record | Deriving them from the records, which retention will remove |
| Denials | 100 for each name, worker and day, and then powers of two | A ring of fixed keys, in which a flood erases earlier evidence |
| Rotation | A new CA and token under the same cluster id, in three steps | Keeping the CA: everyone who had the old key could still pose as a worker to clients |

Caches need no check of their own. Their keys name pinned files, and a job gets an inventory only by pinning its files within its
prefixes, or from an owner that did. The exception is `prepare --output`, whose objects every job trusts, so it needs an admin.

Two paths would have run with the workers' rights: a submission that is forwarded to a larger worker, which now carries the user's token,
and the early pin of a table, which copies only part of the record.

## Cost

`bench/store_latency.py`, 200 ms for each store request, 5 runs each, the first two alternately:

| Program | Seconds | Serial requests |
|---|---|---|
| Before | 4.06 (4.04 to 4.44) | 19 |
| With the audit log | 4.08 (4.03 to 4.54) | 19 |
| The same with `--token` | 4.07 (4.06 to 4.12) | 19 |

The token had been used in the last 5 s. Otherwise its request first waits for a listing, and a cited manifest or inventory costs a lookup.

## What an independent test found

- Hiding other users' jobs also hid them from the checks of a policy. An edited threshold passed, and so did `diff --require-improvement` on the training files.
  A check now uses the whole store without naming the job, or refuses if the client would need the hidden inventory. Whoever has a policy can so learn that this store computed it.
- A prefix that was a link lay within another prefix as text, and outside it on disk. Links in prefixes are no longer followed, so the comparison as text is right.

## Left open

- A path is denied if a `..` leaves a directory outside the prefixes, because its outcome would show whether that exists. Normalizing paths
  in the client would instead change the paths that earlier inventories name.
- The output is checked by its path before each write, not through a descriptor. A user who can create links there can race that.
- A job that routes rows through a policy reads that policy's manifest to recognize respelled intervals, whoever owns it. It needs the
  exact bytes of a computed policy, and shows only in a refusal.
- There is no quota: one user can fill the pool's 256 unfinished jobs, or evict others' blocks.
