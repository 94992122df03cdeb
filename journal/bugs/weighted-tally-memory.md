# A weighted evaluation took 1 MiB for each identifier

Found by an independent tester (`weighted_strata_exhaust_memory`).

**How it showed.** With weights, 256 strata, 64 treatments and 900,000 text identifiers, a worker grew to 106 GB and was killed. With 1,500 texts it took 4 GB under a limit of 512 MiB. No release had it.

**Cause.** Four weight counters for each code left the tally's table room for 0 entries, and the test for a full table was an equality.

**Fix.** A table with room for fewer than 64 texts is not used. Each row then goes to the consumer, which also spares a pass over all counters for each text.

**Tests.** `TallyKeepsNoTextsWithManyWeightedCodes`.

**Cost.** None measured. The input with 1,500 texts takes 215 MiB.
