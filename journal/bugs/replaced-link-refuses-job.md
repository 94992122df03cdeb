# A symbolic link that was created again got a job refused

**Found by** an independent tester (`replaced_link_refusal`). It was a regression of [this fix](unreachable-rows-wait-forever.md).

**Symptom.** A link in the input was absent for 1.5 s, and the job was refused for a deleted file.

**Cause.** A deleted file's version cannot return, but a link has its target's version. An inventory does not record links.

**Fix.** An absent file counts as deleted only when its directory has not changed for 5 s. That needs no state, which a suspension would lose.

**Test.** `test_job_waits_for_link_that_is_being_replaced`.

**Cost.** A longer absence still refuses the job. In a directory that changes constantly, a job on a deleted file waits.
