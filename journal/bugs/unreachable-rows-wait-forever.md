# Jobs waited for rows that could not return, or behind all others for rows that had

**Found by** an independent tester (`known_bugs`: K51, K52, K61).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| An urgent job stayed `low` after a 1 s outage of its holder | Only an admitted job learned which files the workers have | Busy workers report the `local://` files of a demoted job | `test_job_regains_its_priority_when_its_holder_returns` |
| A job waited for a deleted file | It was taken for an absent volume | It is refused if its directory is provably the pinned one | `test_job_on_deleted_shared_file_is_refused` |
| A job waited for holders that were too small | Declining workers reported no files | They do, and the job is refused after 20 failure timeouts | `test_job_that_exceeds_memory_of_its_only_holder_is_refused` |

[The design](../ending-waits.md) has the alternatives.
