# A step after a sliced one could crash a member

Found by the simulator, before the release: `SplitTaskTest.FinishesExactlyUnderRandomFaults/1` ended with a segmentation fault.

**Cause.** A member records the rows that it has ordered, and a later short step of the epoch splits its tasks at their bounds. A [slice](../slices.md) recorded
part of a shard. The rest of such a task then had no shard's first row, and so became a task without rows.

**Fix.** Only whole steps record ordered rows. That simulation is the test.
