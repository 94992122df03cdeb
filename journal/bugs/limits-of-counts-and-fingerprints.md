# Three known limits that stay

**Found by** the project's own notes. Each was examined again for a fix.

**A fault that counts a row in another bin.** Take an input whose row has the bin 3, on a machine that flips that bin to 2 after decoding it, and an input whose row has the bin 2, on a sound machine.
From that instruction on, both processes are in the same state, and their right answers differ. Any check of the counts therefore accepts both. Only reading and counting every cell again,
on another machine, separates them. That doubles every job, and `verify` already offers it. Machines that compute wrongly are not among the faults that the guarantees cover.

**Changes that fingerprint version 2 misses.** Both versions are permanent, because bundles record them, so only a third could differ. A digest that binds all columns of a row needs them
in one place, which a search that splits columns among workers never has. That is version 1, at the cost of another read of every column, and a job can select it.
A missed change also gives no wrong verdict on the policy: `verify` compares its bytes, including the `design_effect` that the subject column yields.

**Only 100 unknown values are named, and filtered rows are not validated.** A wrong column can have billions of distinct values, so a message must stop somewhere. It counts all such rows,
and says that the list is cut. A filtered row enters no count, and the filter is the documented way to exclude rows with unknown values.

**Test.** `ValidationTest.ListsFirst100ValuesInByteOrderWithExactCounts`, `test_every_change_shows_with_few_distinct_anchors`, and [the checks of the kernel](frequent-bin-check.md).
