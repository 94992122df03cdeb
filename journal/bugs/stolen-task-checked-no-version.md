# A stolen task checked no file version

**Found by** an independent tester, as a lead from the source. No job showed it.

**Symptom.** At a row group width over 1, a job with cached classes and bins could accept a changed file of a cited inventory. Its policy would be that of the pinned rows.

**Cause.** A member checked its files in its first task of a step, and a thief checked none. Rows that were stolen in every step had no check.

**Fix.** The thief of a first tile that reads files checks its rows, as at width 1. Validation is such a tile, and every search has it.

**Test.** None fails without the fix, because no test can force that theft in every step. `test_changed_file_of_a_cited_inventory_is_refused` covers the check itself.

**Cost.** One `stat` or HEAD request for each stolen file.
