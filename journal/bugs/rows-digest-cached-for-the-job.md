# Two kinds of sums of one job shared a key

**Found by** a review of the keys that were added during this release. No release had it.

**Symptom.** A job with weights, propensities and a cutoff with a bounded fraction gave another policy when it was repeated on the same worker.

**Cause.** Such a job sums the sampling weights in a second context, whose `counting_digest` differs. But the digest of a job's rows was cached once for the job, so both contexts got the first one's.
The repetition then bounded the fraction by the wrong weights.

**Fix.** The digest is computed from the context that asks. Only the sum over all files is cached.

**Test.** `ResultCacheTest.SeparatesTheContextsOfOneJobThatCountOtherRowsOrSums`, and a variation in `neighbor_jobs.py`. The first two attempts at that variation passed without the fix:
both weights estimate the same fraction, so their thresholds differ only if the score has many values.

**Cost.** Two hashes for each step.
