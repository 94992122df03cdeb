# A Delta `time` included a commit with a later time

**Found by** an independent tester (`delta_time_includes_later_commit`), in the change that reads times from `commitInfo`. No release had it.

**How it showed.** Versions 1 and 2 recorded the seconds 100 and 98. The time 99 selected version 2, and so counted version 1: 3,600 rows, where release 0.6.0 counted 1,200.

**Cause.** A writer records its time before its first attempt, so a retried commit can follow one with a later time. Modification times were made monotonic before the binary search, and recorded times were not.

**Fix.** The search then reads the 16 preceding commits, and returns to the version before any that is later than the time. Only commits that were in progress at that time can be out of order,
so this is exact for up to 16 concurrent writers with right clocks. Reading the whole log would be exact for any number, at one request for each commit.

**Test.** `test_time_excludes_retried_commits_that_follow_a_later_one`.

**Cost.** A `time` reads up to 16 more commits, and further ones for each that is out of order.
