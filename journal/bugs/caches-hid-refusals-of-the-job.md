# Cached strata and blocks hid two refusals

**Found by** an independent tester: `caches_skip_ambiguous_partition_refusal` and `blocks_skip_csv_label_alias_refusal`.

**Symptom.** After a similar job, a worker accepted the undeclared partition `rate=1.10` as a stratum or category, and a feature `" accepted"` that is the CSV label.
A new worker refuses both.

**Cause.** Only a read raised those refusals, from keys of the job that no cache key named.

**Fix.** They are resolved with the column's other [rules](../cache-keys.md), and so are part of its keys. In `diff`, each policy now gets them by its own strata and label,
instead of the new policy's.

**Test.** `test_neighbor_jobs.py`.

**Cost.** None.
