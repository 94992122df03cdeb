# Delta checkpoints and deleted rows exceeded the memory limit (K78)

**Found by** an independent tester (`delta_checkpoint_exceeds_memory`, `position_deletes_exceed_memory`).

**Symptom.** A checkpoint of 35 MB took 234 MiB at a limit of 128. 9 million position deletes took 407 MiB at the same limit.

**Cause.** libparquet loaded whole column chunks and 4,096 rows at once, without a reservation. Deleted rows were expanded to 8 bytes a position and 16 a run.

**Fix.** libparquet reads one page at a time, in batches of about 512 KiB, through a memory pool that reserves each buffer in the file list's reservation first.
Bitmaps are reserved before they are filled, and go straight to the encoded runs, whose exact size is reserved first. A refusal names a bound from the metadata,
so that it suffices. Deleted rows remain in the inventory: billions of scattered ones are refused with the limit that they need.

**Test.** `test_delta_checkpoint_is_charged` in `tests/integration/test_uncharged_memory.py`, and `tests/iceberg/test_iceberg_memory.py`.

**Cost.** On S3, a column chunk takes one request for each MiB or page, instead of one in all.
