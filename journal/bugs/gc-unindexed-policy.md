# `gc` removed the last trace of a policy of release 0.4.1

**Found by** an independent tester, from the source.

**Symptom.** Such a policy then passed neither the check for edits nor that for its training files.

**Cause.** Those releases wrote no policy entry, and only a search of the outcomes added one.

**Fix.** `gc` writes the entry before the tombstone.

**Test.** `test_store_of_earlier_release_keeps_its_result_and_unfinished_jobs`.

**Cost.** It reads the record of each succeeded job that it removes once more.
