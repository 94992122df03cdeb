# Checks of a policy against the store

An independent tester of the clients found three bugs in how commands use the store's knowledge of a policy.

| Find | How it showed | Cause |
|---|---|---|
| `k12_edited_threshold` | `apply` accepted a threshold that was moved to another edge, and 1,622 of 20,000 treatments changed | Only counts and edges were checked, although the store had the original |
| `export_ignores_credential_error` | `export --sql --cluster` exported an edited policy if its credentials were absent or wrong | Client and worker took most errors for an absent manifest |
| `rerun_hides_training_files` | After a rerun on a DataFrame, `diff --require-improvement` promoted a policy on its own training file. `init --from` and `export --bundle` took the rerun, or a job of `verify` | Only the newest job with the digest was used |

## Fix

A policy's **counts digest** omits the rules of its splits and the thresholds of its cutoffs, which are the only decisions
that its counts do not determine. Each training job stores one empty object under that digest, whose key has the
result's digest and the job's id. `check_policy_origin`, which workers and `export --sql` share, accepts a policy that has
an entry, refuses one whose counts have only other entries, and otherwise checks the edges. An absent manifest is now a
fact that the store reports; every error is passed on. A policy with an entry needs no manifest, so it stays usable if
that is corrupt or too large.

Earlier releases wrote no entries. If a policy has none, the worker searches the newest
10,000 jobs once, and stores the entries or a marker.

At first any entry with the same counts prevented that search, so an unedited policy of 0.4.1 was refused once 0.5.0 had computed another
with its counts (`old_policy_refused_as_edited`, from a tester of the operator's tools). A marker from before a rollback had the same effect.
Now every refusal for another entry costs a search (`test_accepts_result_of_earlier_release_beside_entry_with_equal_counts`).

The training files are those of every job with the digest, of any age if it has an entry. A draft or a bundle prefers
jobs that `verify` did not run, and then those whose paths exist.

Test: `tests/integration/test_stored_policies.py`.

Cost: one put for each training job, one listing of a small prefix for each submitted policy, and the single search.
On a directory store with 10,000 job records of release 0.4.1, the check of `export --sql` took 2.0 s with the search and 0.2 s afterwards.
There is a new route, so `export` and `init --from` need workers of this release. `export --sql` starts a worker
whenever the default store has a result.

## What cannot be detected

| Case | Why |
|---|---|
| A moved threshold in a policy of another store | Rows with other values give exactly the edited file as their true policy. Only the rows, or a trusted copy of the digest, tell the two apart |
| An edited bundle with recomputed checksums | The same holds, and a signature would need a key that the reader trusts, which no bundle can carry. `verify` on the rows detects it |
| Edited settings, including `fixed_splits`, or a removed subtree | Another job, or rows with another value in a feature, give that policy, so a refusal would hit unedited policies of other stores |
| An earlier release's result that is older than 10,000 jobs | The search is bounded, so that a submission stays quick |

The converse is possible too: another store's policy that has the same manifest, settings, gains and counts in every node
as a result of this store, but another rule, is refused. Running its job in this store makes it usable.
