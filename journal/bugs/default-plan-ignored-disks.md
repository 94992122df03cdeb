# A default plan omitted workers whose disks or blocks the job needed

**Found by** an independent tester, as a regression of the [limit on a host's members](../overload.md). With 8 workers on one core, a default plan had 4 members.
A CSV job that fitted the pool's disks was refused, `prepare` left 15.7 of 50 MB unstored, and a search after `prepare --workers 8` read 73 MB of input.

**Cause.** `HostCapacity` raised the limit only for the memory of row state, and exempted only workers with further readable rows.

**Fix.** The limit also rises until the smallest room holds a member's share of the cells: 2 bytes each for blocks, or 20 for CSV. Both are estimates with a margin.
The room is the disk's, or the memory cache if that is larger and the job is no preparation. A search of generated rows needs no room.
Workers that report blocks or cached rows of the input are chosen first, and are kept beyond the limit.
Raising the limit for those instead was rejected: one further holder on one host would add cold members to all hosts.

**Test.** Two tests of default plans in `tests/fault/test_overload.py`, `PlacementTest.AddsMembersToHostIfJobNeedsTheirDisks` and `PlacementTest.KeepsWorkersWithBlocksBeyondLimitOfTheirHost`.

**Cost.** A single pass over large files on small disks gets further members too, and so does a worker whose blocks are duplicates.
A host that exceeds its limit only for blocks gets no replacement for a member that is lost during the job.
