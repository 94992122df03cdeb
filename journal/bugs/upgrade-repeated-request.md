# After an upgrade, a repeated submission was refused

**Found by** `test_job_of_earlier_release_finishes_with_its_result`, before the release.

**Symptom.** A budget job without a `format` was accepted by 0.6.0. Its client's retry at an upgraded worker got "use a new request id".

**Cause.** Each release adds its default format to the record, and the records were compared.

**Fix.** Equal digests of the bodies prove a repetition. A worker of 0.6.0 still refuses the retry of such a job of 0.7.0, which continues.

**Test.** That one, and `RepeatsSameBodyThatAnotherReleaseStoredWithItsFormat`.

**Cost.** None.
