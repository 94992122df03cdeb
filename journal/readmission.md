# Restarted and provisionally admitted jobs waited for later jobs or a timeout

**Found by** an independent tester of provisional admission and of the S3 restart.

| Symptom | Cause | Fix |
|---|---|---|
| A job that exceeded its provisional admission waited for a long job submitted after it | It was queued at its adoption time. While it ran provisionally, the later job could also take the memory of a job that ended | It stays in the queue at its submission time, during a provisional admission too |
| An S3 restart gave the job's memory to a later long job | The members released it before the job's next poll entered the queue | Each former member reserves the queue position until that poll, for about a failure timeout. Requeued jobs get the same |
| A restarted job with several members was idle for one failure timeout | The members awaited a handover from the suspended plan's slot | Every plan that follows a suspended one marks all rows as lost |
| A provisionally admitted job never left a worker that S3 denied | No poll of a running job got a provisional admission | It gets one if the members alone cannot continue |

**Test.** `tests/integration/test_readmission.py`. All six cases failed before the fix.

**Cost.** Two protocol fields. While a provisionally admitted job runs, later jobs get only the memory for passing a queued job.
A replacement member with a provisional admission can make the job restart from its first step.
