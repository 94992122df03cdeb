# `replicate` measured the wrong volume

**Found by** an independent tester (`replicate_measures_wrong_volume`).

**Symptom.** With a large volume mounted below a small `--data-directory`, the copies were refused for lack of space.

**Cause.** The survey measured the data directory, but a copy is written into the deepest existing ancestor of its path.

**Fix.** The survey reports the volume of that ancestor for each run of consecutive files, and the placement charges each file to its own.

**Test.** `test_free_space_is_that_of_the_receiving_volume` and `CopyPlacementTest.ChargesEachFileToTheVolumeThatReceivesIt`.

**Cost.** None.
