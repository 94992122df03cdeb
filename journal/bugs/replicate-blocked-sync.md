# `replicate` waited for ever for a stalled disk

**Found by** an independent tester (`replicate_hangs_on_blocked_sync`).

**Symptom.** With `fsync` blocked on one target, the command printed `copying` without end, although another worker had room.

**Cause.** The syncs of new and of surveyed copies had no `FileOperationScope`, because that of a large file may take long. So the worker kept sending keep-alive bytes.

**Fix.** A file is synced in parts of 32 MiB within a scope, and each part is progress. A blocked worker falls silent after the stall timeout, and is replaced.
The client still has no deadline of its own while a worker hashes or copies, so the wait may exceed a `--timeout` that is below the stall timeout.

**Test.** `test_worker_whose_sync_blocks_is_replaced`.

**Cost.** One more system call for each 32 MiB.
