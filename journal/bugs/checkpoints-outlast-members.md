# Members that lived shorter than the checkpoint interval stored almost nothing

**Found by** CI: `test_phase_ends_while_workers_are_replaced[fingerprint_version_1]` did not end within its 32 replacements, although it had passed in other runs.

**How it showed.** The test gives each of two workers about 0.14 CPU seconds before it replaces the older one. Both were usually lost before a replacement had joined,
so every second epoch resumed from the store. In one log, seven such epochs in a row began at the same checkpoint of the step before the fingerprint.

**Cause.** The intervals of checkpoints were fixed times, counted from the start of the root's own participant. It stored no decision or finished tile in its first 1.5 s,
and saved sums at most every 0.5 s and only at a tick. A job advanced only when the machine's load happened to stretch a root's life beyond that.
[Slices](../slices.md) had removed the first delay for saved sums alone.

**Fix.** After a member has left, every interval is at most an eighth of the time since then, which the plans carry. The root also checks after each round.
That replaces the exception for saved sums. A new root stores no tiles before it has loaded the last checkpoint, whose sums it would otherwise supersede.

| Replacements until the phase ends (limit 32) | Before | After |
|---|---|---|
| `fingerprint_version_1` | 10, 21, 30, 32 | 11 to 16 in 26 runs |
| `few_features` | 17, 18, 39 | 13 to 17 in 26 runs |

These are the test's steps without its limit, on 8 cores at load averages of 9 to 15 before, and 16 to 29 after. Six of each row's later runs had a high scheduling priority, and needed 12 to 15. The phase has the work of 16 intervals, and two replacements allow three, so about 11 is the least.
`test_job_advances_between_short_jobs_of_high_priority` needed 2 or 3 of its 8 suspensions in 10 runs with the fix.

**Cost.** A departure adds a few dozen writes at most, one at a time, in the next 12 s. A job that loses no member is unchanged. The effect on the times of `bench/churn.py` was not measured.

**What remains.** A task of an ended epoch runs to the end of its shard. For fingerprint version 1 that can be a member's whole life, until the step is sliced.
Checkpoints on a directory are synced, so a disk whose sync outlasts the members stores nothing either.

**Test.** `CheckpointTest.AdvancesWhileAllMembersAreLostWithinTheCheckpointInterval`, for decisions, tiles and saved sums. Without the fix, none of its three jobs ends within 60 replacements.
