# Slow disks and power losses on 24 machines

**Question.** On separate machines, release 0.6.0 lost the transfers of `prepare` to one slow disk, and its searches stayed three times as slow after a power loss.
Do [late replies](late-replies.md) and [block layouts](block-layouts.md) fix both there, where each worker has its own disk and page cache?
