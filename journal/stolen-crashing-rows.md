# A file that crashes its readers crashed all six workers

Found by CI, once, in `test_file_that_crashes_its_readers_refuses_job`.

**Cause.** After the first crash, the plan gave the rows to one survivor. Three other members crashed on them 0.1 s after it, in the same
epoch. The logs do not show grants, but members read each other's rows by stealing tasks, which ignored the quarantine.

**Fix.** A plan records that a reader has crashed, and its members grant no tasks.

**Test.** `StealingTest.StealsNothingAfterAReaderHasCrashed`.

**Cost.** One protocol field, and no stealing for the rest of such a job. Tasks granted before the first crash, and teams, still share the rows.
