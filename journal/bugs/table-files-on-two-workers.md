# A table's removed file and its replacement were counted from two workers

**Found by** an independent tester (`table_files_on_two_workers`).

**How it showed.** Two workers had a copy of one Delta log. One held the file that a delete had removed, and the other its replacement. An inventory that named both under
`local://` had 2,380 rows of a table with 1,180. With both files on one worker it was refused.

**Cause.** Each worker asked whether one snapshot has all of its own named files, and a single file always passes.

**Fix.** A worker also counts the job's other named paths below the table's directory, if the table's history names them. It ignores the rest, because
each worker may have a table of its own at that path.

**Test.** `test_files_on_two_workers_must_be_in_one_snapshot`.

**Cost.** With a separate table on each worker, each reads its whole retained history. A file in a copy of the table at another path still counts as another table's.
