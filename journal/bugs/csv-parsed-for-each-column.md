# CSV was parsed, and downloaded, for each column

**Found by** independent testers (K58). The second cause was found in a review.

**Symptom.** With 64 MiB of memory and 8 MiB of disk, a job read a file of 30 columns 75 times. With ample room, `evaluate` read a file of 1,500 unused columns 27 times.

**Cause.** Tiles need one column of all rows, and CSV yields all columns of a few rows, so the parsed columns must be kept. Columns that the job does not name were parsed 64 at a time.

**Fix.** A worker that has parsed its blocks six more times, and over 128 MiB, refuses the job with a `--disk-limit` that suffices. It does so only if the measured
columns and the job's state exceed its cache and disk limit together, and only for 16 or more columns. A block's fifth parse for unnamed columns keeps all fields.

Counting parses was preferred to an estimate before the job, which would refuse jobs whose integers and repeated texts fit. Keeping the next columns instead of the
first ones would still take (parsed size / room) parses in each pass, which has no bound.

**Regressions of the first fix**, found by an independent tester. It compared the disk limit alone with an upper bound, so a job that fit in memory was refused when other jobs
held that memory. It also named a limit for the blocks parsed so far, which was too low for `apply`, which reads them in order. The limit now covers the whole inventory.

**Tests.** Those with `csv` in their name in `tests/integration/test_repeated_reads.py`.

**Cost.** Such a job used to finish, slowly. One member with too little disk refuses it for all, also if it has too many rows only because others were lost.
A job whose parsed columns fit, but not beside its bins or decompressed files, is not refused and still parses blocks repeatedly.
