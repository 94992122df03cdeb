# Blocks and the grid against release 0.5.0, on an idle machine

**Problem.** Blocks, the counting order and the grid were each timed on a loaded machine, where runs varied by 2x. This is their first quiet
comparison (5c66fbd6, 16 Zen 3 cores). [Another entry](earlier-figures.md#against-release-050) has the table.

- **A prepared search with a new filter is 3.5x faster.** It used 35 CPU seconds instead of 61.
- **The first search gains nothing,** on Snappy or zstd. [First search](first-search.md) has its flat profile.
- **One process is slower:** by 14% with freezing, and by 28% with cached bins. It has no traffic to save, and makes six passes, in which the
  [counting order](counting-order.md) gains nothing. The order and the lookups of blocks are the suspects. Neither was timed apart here.

## A row that measured something else

A later search under the default criterion took 11.4, 10.4 and 19.1 s, against 6.5, 7.8 and 9.3 s. The benchmark had prepared in result format 1,
and that search has format 2. A block's key includes whether categories are normalized, also for numeric columns, so it found no block.
On 1M x 100, such a search reads 328 MB of the input, and 0.8 MB if `prepare` had its format.

So a later search under the default criterion was not timed locally. The row does show that a search that needs new blocks while the cache is full of others is slower than in 0.5.0.
