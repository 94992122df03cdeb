# The pin of another filter's block hid its replacement

**Found by** an independent tester, as a lead from the source. A unit test shows it, and no job did.

**Symptom.** A holder of `local://` blocks would find no block after receiving it, and try a file that it lacks. That costs an epoch, and changes no result.

**Cause.** The holder pinned any block with unverified rows, also one that lacks this job's rows. The import has the same key, and an earlier pin takes precedence.

**Fix.** Only a block that the job accepts is pinned.

**Test.** `BinSourceTest.FindsImportThatReplacesThePinnedBlockOfAnotherFilter`.

**Cost.** None.
