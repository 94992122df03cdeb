# `prepare` with an invalid output never ended

**Found by** independent testers (`prepare_invalid_output_hangs`, `prepare_with_unwritable_output_never_ends`).

**Symptom.** With a file as `--output`, the job waited until it was cancelled, and its status blamed the input.

**Cause.** Uploads used the store's classes, which report every error as temporary.

**Fix.** Members create the directory as `apply` does, before the first step, and classify a failed upload alike. An upload that S3 denies with 403 refuses the job.
Other errors name the output, and are retried.

**Tests.** `test_preparation_with_invalid_output_is_refused`, `test_preparation_is_refused_for_denied_output_and_outlasts_expired_token`.

**Cost.** A temporary 403 also refuses the job. A repetition uploads only what is missing.
