# One slow cache disk set the time of every prepared search

**Found by** an independent tester: `slow_cache_disk_keeps_its_work`, and on 24 machines (K55).

**Symptom.** With one disk at 125 MiB/s, a prepared search of `local://` files took 10 times as long, and later searches did not adapt.

**Cause.** A member's speed omitted its waits for blocks. A member that was marked slow also kept its column groups.

**Fix.** [Those waits mark it slow, and its groups are counted by rows](../slow-disks.md).

**Test.** `SlowDiskTest`, `DiskMeterTest`, `GridTest.CountsTheLocalColumnGroupsOfASlowHolderByRows` and `tests/fault/test_slow_disks.py`.

**Cost.** Two fields in polls and one in heartbeats. The other members store their own rows of the slow member's groups.
