# What a `_SUCCESS` proves

**Problem.** A restore can remove an `apply` job's commit, so an abort takes a `_SUCCESS` beside the job's `_JOB` for that commit. But the output's owner can write
both files. An independent tester [crashed every worker, forged a result and blocked a job](bugs/foreign-success.md) that way. A store cannot tell whether it was restored,
because a backup is a prefix of its history.

| Option | Verdict |
|---|---|
| Never recover a commit from the output | A restored job would be `cancelled` beside its complete output |
| Compare the file with the pin, the policy, the row count and the parts | The first plan. Empty files with the parts' names pass, and so do any `stability` and `violations`. A backup may also lack the pin, so a missing or different one proves nothing |
| Compute the summary again | A cancellation would need the input and a whole run |
| A signature inside `_SUCCESS` | The file is the job's result, whose bytes must not depend on the store |
| A signature under the workers' token | A rotation would invalidate it |
| A secret that is stored at the claim | An earlier backup lacks it, and the resumed job would store another |
| **A secret for each job, stored before its record, and a file `_SIGNATURE`** | Chosen. A snapshot that has the job has its secret, and no route shows it |

The signature is written after the parts are checked and before the commit, so completing a commit needs no secret.

A job without an intact secret is one of release 0.6.0 or earlier, or of a live copy that took `jobs/` before the submission. Its `_SUCCESS` must still survive a restore, so any well-formed one
counts. Its submitter then gets the inventory only if the pin or the job file names it. That remainder has an expected failure in `tests/fault/test_foreign_success.py`.

**Cost.** For each `apply` job: one concurrent put at the submission, one read of the store, and one more file in the output. A restored output whose `_SIGNATURE` was deleted no longer counts as complete.
