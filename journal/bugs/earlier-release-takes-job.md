# A worker of 0.6.0 would have taken jobs of 0.7.0

**Found by** a review of the upgrade, from the source.

**Symptom.** It would have refused the job for its reader version, or run it without the new checks.

**Cause.** It skips the version marker that it writes itself. A failed put of that marker was also ignored.

**Fix.** The marker has another name and object version 4. If it cannot be stored, the record gets that version. My first fix failed the submission instead, which two fault tests rightly rejected. My second gave up after one failure, so a restore during a submission
hid that job from 0.6.0, which `test_random_restores.py` noticed. It now takes two failures while the store can be read.

**Test.** `test_earlier_release_leaves_job_unfinished`, and `test_record_blocks_earlier_releases_if_the_version_marker_is_denied`.

**Cost.** Without the marker, a worker of 0.6.0 cannot show the job, and a record of over 128 KiB gets 503.
