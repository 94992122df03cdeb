# Long strata and categories exceeded the memory limit

**Found by** an independent tester (`long_strata_exceed_memory`).

**Symptom.** 256 strata of 2,000 bytes took 271 to 302 MiB at a limit of 200.

**Cause.** Each node repeats its stratum's text, and each split its category, which the estimate of a policy omitted.

**Fix.** The estimate counts the longest of each. Texts over 16 KiB are refused when they are first read, except in replays of earlier releases.

**Test.** `test_texts_of_strata_are_charged`, `test_categories_of_splits_are_charged` and `test_length_of_stratum_and_category_is_limited` in
`tests/integration/test_uncharged_memory.py`.

**Cost.** The limit that a refusal names assumes a full tree: 2,011 MiB for a job that took 275. One before validation cannot know the texts.
