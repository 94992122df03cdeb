# Links led a job out of its output prefixes

**Found by** an independent tester (`known_k38_output_link_race`, `prepare_output_follows_link`, and a lead on cancellations).

**Symptom.** While a directory was exchanged with a link, `apply` wrote in the link's target. `prepare` followed a link below its output without any race.
A cancellation read the output, and removed its temporary files, through a link.

**Cause.** `apply` checked a path once and then used it for many system calls. No write of `prepare` was checked, and a cancellation used the worker's own storage.

**Fix.** Under a token, all three reach the output through a [checked descriptor](../outputs.md#links), `ConfinedDirectory`. A link in the place of `_JOB`, `_SUCCESS` or a part is not read.

**Test.** `tests/fault/test_output_links.py`.

**Cost.** Under a token, each operation opens the directory and its ancestors once more.
