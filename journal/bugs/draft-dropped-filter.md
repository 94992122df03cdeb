# `init --from --job` dropped the policy's filter

**Found by** an independent tester, as a lead.

**Symptom.** If the other job had no filter, the steered job trained on the holdout, without a note.

**Cause.** `--job` replaced the whole input.

**Fix.** The filter stays, with a note, unless `--filter` or the other job has one. `"filter": []` removes it.

**Test.** `test_draft_keeps_filter_unless_other_job_has_one`.

**Cost.** None.
