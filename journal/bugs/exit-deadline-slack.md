# A worker's deadlines left little of its 20 s

**Found by** one failure of `test_member_exits_although_its_lease_removal_and_its_drain_both_block` at a load of 38, which was not reproduced.

**Symptom.** A worker whose store and peer both blocked exited later than 20 s after SIGTERM.

**Cause.** Its timeouts added up to 18 s, and 18.5 s with a blocked log. The signal's delivery, the threads' wake-ups and the release of memory had the rest.
On two cores with ten busy loops, 0.6.0 exited after 18.48 s.

**Fix.** The drain's timeout is 12 s instead of 15 s. The same run then took 15.37 s.

**Test.** That test is unchanged. The simulation's `LeavesWithinTheDrainTimeout` now allows 12 s.

**Cost.** A member whose handover needs 12 to 15 s now exits without it, and the others treat that as a crash.
