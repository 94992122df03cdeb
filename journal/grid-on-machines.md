# The grid on real machines

**Questions that one machine cannot answer.** Its workers share one disk, one page cache and one clock speed, and their traffic is free.

1. On 25 two-core machines of uneven speed, each with 2.5M x 2,000 rows in its own files: what do the first search, `prepare` and later
   searches cost against release 0.5.0, and is the grid faster than placement by rows?
2. Which phase exceeds its budget: start 1.5 s, sample and guess 3 s, cutoffs and saving 1 s?
