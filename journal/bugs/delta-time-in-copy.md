# A Delta `time` selected another version in a copy of the table

**Found by** the list of known bugs, from the manual.

**Cause.** Without in-commit timestamps, a version's time was its file's modification time, as in Spark.

**Fix.** From reader version 6 it is the `timestamp` of `commitInfo`. That needs the commits' content, so the search is binary. It fixes one bit of the version
at a time, because the result of a bisection of the current range could change with later commits if two writers' clocks disagree. Commits are now read within `--memory-limit`.

**Test.** `test_time_selects_the_same_version_in_a_copy`.

**Cost.** A writer takes that timestamp before its commit is visible, so Spark may select the previous version for a time in between. A commit without it still has its file's time.
