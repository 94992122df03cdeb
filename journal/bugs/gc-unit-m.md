# `--older-than 12M` meant 12 minutes

**Found by** an independent tester (`gc_unit_m_means_minutes`).

**Symptom.** Results of the last year were removed.

**Cause.** Units were converted to lower case, which sizes need.

**Fix.** Every duration refuses `M`, and `gc` prints its cutoff.

**Test.** `test_refuses_invalid_options` in `test_gc.py`.

**Cost.** A script that wrote `5M` for minutes must write `5m`.
