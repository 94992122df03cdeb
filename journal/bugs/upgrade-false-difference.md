# During an upgrade, `verify` reported different data

**Found by** an independent tester (`upgrade_verify_reports_false_difference`).

**Symptom.** A client of 0.5.0 exited with 4 for unchanged rows.

**Cause.** A job with reader version 4 got fingerprint version 2 unless it cited its inventory. That client accepts its bundle, and computes version 1.

**Fix.** The reader version alone selects the default. Bundles that 0.6.0 has written so still need a client of 0.6.0 or later.

**Test.** `test_bundle_names_its_version_and_verifies`.

**Cost.** Such a job reads its columns once more, unless it names `"fingerprint_version": 2`.
