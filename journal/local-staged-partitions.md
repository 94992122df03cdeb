# Under `local://`, a staged partition was read if its worker had no sibling

Found by an independent tester of the input fixes (`local_staged_partition_depends_on_worker`).

**How it showed.** With `day=1` on one worker and `.day=2.tmp` on another, the inventory had the rows of both.

**Cause.** Each worker applied the rule to its own listing.

**Fix.** The worker that builds the inventory applies it again to the union.

**Test.** `test_staged_partition_is_skipped_if_another_worker_has_its_sibling`.

**Open.** The holder still inspects the staged files, so an incomplete one refuses the inventory, with its name. That case of the test is
expected to fail. Skipping them needs the other workers' partition names before the inspection.
