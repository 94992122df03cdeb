# One corrupt S3 response stayed cached

**Found by** an independent reviewer of the source (`corrupt_response_stays_cached`): after one flipped bit, four jobs on an
intact `.csv.gz` object were refused.

**Cause.** Chunks, footers, CSV indices and parsed cells were cached under the ETag, and no failed check removed them.

**Fix.** All cache keys of an S3 object include a generation. A refused read changes the object's, and a job that a worker
refuses for its content changes those of all its objects. The inventory fetches a refused object again before it gives up.

**Limit.** A corrupt response that a task detects still refuses that one job, and one that leaves valid data goes unnoticed.
TLS prevents both. The refusal can come from sums that other members have merged and cached, so a repeat would have to restart the whole
job. That is not built, and `test_job_survives_one_corrupt_response` is expected to fail.

**Test.** `test_corrupt_response_does_not_affect_later_job` and `test_inventory_repeats_corrupt_response`.

**Cost.** After a refusal for content, such as an undeclared treatment, the next job fetches and bins its S3 input again. The
inventory reads a truly invalid object twice.
