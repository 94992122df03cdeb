# After `gc`, a rerun stood in for the removed training job

Found by an independent tester (`gc_hides_training_files`).

**How it showed.** `diff --require-improvement` promoted a policy on one of its training files.

**Cause.** The client compared the files of the remaining jobs, and only `verify`'s on an archive was left.

**Fix.** The policy's index entry, which `gc` keeps, has hashes of the job's files ([training overlap](../training-overlap.md)).

**Tests.** `test_file_overlap_depends_on_neither_reruns_nor_tokens_nor_gc`.

**Cost.** 16 bytes for each input file of each training job, for ever.
