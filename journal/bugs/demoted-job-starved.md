# A demoted job starved

**Symptom.** A job that was submitted during a 1 s outage of a `local://` holder was still queued after 330 s, while 956 later jobs succeeded.

**Cause.** A job without input ranks as `low`. Only the first job of each *submitted* priority counted as starving, and later jobs of that priority always preceded it.

**Fix.** A job now waits among those of the lower of its priority and its rank, so it is promoted after 200 failure timeouts.

**Not fixed.** That wait is long for a short outage. A grace period at the job's own priority would let it suspend others with each attempt, which the demotion
exists to prevent. Workers report their files only after they have admitted the job, so the next design is a poll that asks for files without admission.
