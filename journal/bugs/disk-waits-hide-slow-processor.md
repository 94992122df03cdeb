# Waits on most disks hid a member with a slow processor

**Found by** an independent tester of [the change for slow disks](../slow-disks.md), before its release: `past_disk_waits_hide_slow_member`.

**Symptom.** After all disks were slow for 4 s, a member with a twentieth of the CPU time was not marked slow for five minutes. Searches took 14 s instead of 1.6 s.

**Cause.** The waits lowered the one speed in heartbeats, which is also the reference for processors.

**Fix.** Heartbeats and polls carry the disk's share separately.

**Test.** `SlowDiskTest.FindsASlowProcessorAfterAllDisksWereSlow`.

**Cost.** None.
