# Concurrent bzip2 inventories near a limit of 64 MiB

A tester had seen [66 to 77 MiB](s3-csv-inspection-memory.md) for four S3 and four local inventories at once.

**Not reproduced.** Release 0.5.0 peaked at 51 to 56 MiB in 7 runs, with hexadecimal, decimal and constant rows, behind the test proxy and on MinIO, on a busy machine.

**Likely cause.** These inspections hold about 30 MiB of anonymous memory. With the 41 MiB of an idle worker, mostly code, that is 71 MiB, if they allocate it before the
monitor's next pass has unmapped the code. That race was not observed.

**Change.** The decompressor held the consumed request of 4 MiB while it read the next, which its reservation does not cover. It now frees it first. The peak of `RssAnon` fell from
29, 31 and 29 MiB to 26 in all three runs. On MinIO, the peak of the process is 49 to 51 MiB, against 53 to 55 for release 0.5.0.

**Result.** 15 further runs with 8 or 24 concurrent inventories peaked at 49 to 56 MiB, on idle and on overloaded cores.
`test_concurrent_bzip2_inventories_of_objects_and_files_stay_within_smallest_memory_limit` guards the case, but no test fails without the change.

**It did recur.** That test then failed once in a whole test run, at 67 MiB. An idle worker was below the level at which code pages are unmapped, so a burst began at 41 MiB.
The headroom for unmapping is now 32 MiB instead of 16. In 48 runs each on overloaded cores, peaks fell from 49 to 56 MiB to 46 to 50. Neither series had an overrun, so that does not prove the race gone.
