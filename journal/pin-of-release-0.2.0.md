# An unfinished job of 0.2.0 lost its pinned input in an upgrade

Found by an independent tester of the operator's tools.

**How it showed.** The directory gained a file before the job was resumed, and it succeeded with 4,000,000 rows instead of 3,000,000.

**Cause.** Release 0.2.0 stores the pin under another key, which later releases did not read.

**Fix.** A record of 0.2.0 takes that pin, unless the inventory disagrees with the job. The key does not name the record, so a job that a
restore has lost may have written it.

**Test.** `test_resumed_job_of_release_0_2_0_keeps_its_pinned_files`.

**Cost.** One more read for such a job.

An independent tester of the fix found that an empty directory among the paths counted as a disagreement. Such paths are now ignored,
but only while they are empty: another tester showed that a lost job's pin otherwise omitted a whole path.

**Open.** If the lost job also stored a plan, the resumed job takes that plan's inventory, as in 0.4.1. No fix was tried.
