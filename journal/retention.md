# Retention, and real buckets

A store grew by 74 MB for each wide job that froze its edges: a manifest and its retained copy. `gc` had to remove objects beside workers that
may pause for any time, of which some are of release 0.5 and know nothing of it. A store has put-if-absent, but no conditional removal, lock or rename.

## Jobs

| Option | Verdict |
|---|---|
| Remove the record and the outcome, and add `removed/JOB_ID` | Release 0.5 runs the request again, and a paused worker stores a second outcome at the free key |
| Replace the outcome with a cancellation | Release 0.5 shows a succeeded job as cancelled |
| **Replace the outcome with a tombstone of object version 3** | The key is never free. Release 0.5 already refuses a request id whose outcome it cannot read, and leaves such a job alone |

The tombstone is the only commit point. The record goes last, so an interrupted run finds the job again, and a record that a delayed put restores is harmless.
Three things that look like garbage stay:

- The save marker. A reader that has read the real outcome and then misses its marker takes the job for unfinished, and continues with the key `,1`.
- The `commit` of an `apply` job. Without its `abort`, a paused worker could write `_SUCCESS`.
- Policy entries. Without its entry, a deployed policy whose counts equal another job's would be refused as edited.

## Manifests, inventories and listings

Their keys are digests, so a put of an old object changes nothing, not even its time. A grace period therefore proves nothing, and a lease fails when its holder pauses.
The rule is that each side writes before it reads:

- A writer stores its reference (a record, pin, save marker or `gc/uses/` entry), and then checks that the object exists. Release 0.5 does that already, except for imports.
- `gc` copies the object to the trash, removes its keys, scans all references again, and then restores or removes the copy. Readers fall back to the trash, so a
  crash in between hides nothing.

The scan takes any 64 hexadecimal digits for a reference, so a new job key cannot be forgotten. A save marker names no digest, so an unfinished job with one keeps everything.

Two designs lost data on paper when two runs overlapped:

1. Any run empties the trash. Run A copies and pauses, run B removes all, a job creates the object again and succeeds, and A removes it without a copy.
   Now another run removes a copy only after its `gc/detached/` marker.
2. A duplicate is removed after a check of the retained copy. A checks and pauses, B removes both, an import stores the object, and A removes it.
   The trash would fix that, but writes 37 MB for each duplicate on a disk that may be full. An empty claim, which B takes for a reference, does the same.

So a crash can leave one copy or claim that no run can prove abandoned. `--include interrupted-runs` is the operator's statement that it is. Owners' entries for manifests and
inventories stay, because their removal would race with an import, and listings filter them instead.

The argument assumed that a removal takes effect before its call returns, or never. That was wrong: [late-requests.md](late-requests.md) adds generations, and drops duplicates and claims. The unit tests run the other party before each store call of `gc`, of a save and of a submission.

## Buckets

No real bucket was reachable, so all of this rests on documentation, on other projects' reports, and on a mock.

| Requirement | Choice |
|---|---|
| Object Lock needs a checksum | `Content-MD5` after a bucket has rejected a put without it. Sending it always would hash every large object for nothing, and directory buckets reject it |
| A directory bucket lists only prefixes that end in `/`, without `StartAfter` | The client lists the directory and filters it, after a bucket has rejected the request. One process may use both kinds of bucket |
| An encryption header | A variable: a denial does not say which key the policy wants |
| Google Cloud Storage ignores `If-None-Match` on a put | A variable, which the probe's refusal names: a wrong guess would silently replace objects |

Adding `x-goog-if-generation-match` to the SDK's request is not enough: the server rejects it beside `x-amz-` headers (`ExcessHeaderValues`, as in
[Milvus](https://github.com/milvus-io/milvus/issues/53309)). So a conditional put is signed again with `GOOG4-HMAC-SHA256`.
