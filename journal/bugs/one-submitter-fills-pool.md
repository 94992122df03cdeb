# One submitter locked all others out of the pool

**Found by** an independent tester (K41, `known_k41_one_user_fills_pool`).

**Cause.** The limit of 256 unfinished jobs ignored submitters and priorities.

**Fix.** In a full pool, each submitter may still have 8 jobs of each priority, up to 512 in all. A fixed share of the 256 would have lowered the limit of a pool with one user.

**Test.** `JobStoreTest.AcceptsFewJobsOfOtherSubmittersAndPrioritiesInFullPool`.

**Cost.** A submission to a full pool reads records until it has found 8 of its own group: all of them if it is accepted.
