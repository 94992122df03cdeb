# Counting order

In file order, a 32-leaf pass touches the counters of all treatments at once. [prepared-counting.md](prepared-counting.md) has the
kernel's gain from sorting: 2.16 to 1.47 ns a cell. This entry is about who sorts, and what that costs.

## Design

| Question | Choice, and what was rejected |
|---|---|
| The key | One byte of a hash of the treatment's text. Its index in the job would tie blocks to `treatment.values`. Two of eight treatments share a key in one input of ten, which costs only time |
| Filtered rows | Sorted too, by a separate read of the treatment column that ignores invalid cells. So the order does not depend on the filter |
| The window | A stripe. Stripes under 65,536 rows keep file order, so small jobs read nothing more |
| Where it applies | Everywhere in `BinSource`. Sorting only the blocks would spare a first search, but routing would have to restore file order for each split column, and members would have to agree on a mode |
| A shard that cuts a stripe | The sort is stable, so its rows are one range of each treatment's run. The keys are stored beside the blocks, 1 byte a row |

A block's key names the rules of its order, and its header has the order's digest. A block with another digest is discarded.
Evaluations, checks, `apply` and error messages do not use `BinSource`, and stay in file order.

## Sorting bins from the input

Each batch of 4,096 bins is gathered into its treatments' runs, by 16-bit offsets. Ns a cell for eight treatments on Ice Lake, in a
microbenchmark with 12 MB of offsets:

| Loop | Ns |
|---|---|
| Scalar, packing four loads and stores into words | 0.59 to 0.75 |
| The same with prefetches | 0.60 |
| Plain scalar with prefetches | 0.45 |
| AVX-512 gather | 0.60 |
| `vpcompressw` for each key | 0.41 |
| Gather within the batch, then copy the runs | 0.46 to 0.62 |
| Two `vpermi2w` for each run and 128 bins | 0.21 |

I expected 0.4 from the first, and it took 1.4 in a job, where the offsets miss the cache. The last is used with AVX-512 and up to 16 runs, and took
about 0.6 in a job under load. Other processors use the third.

## In a job

24M x 60 realistic rows, two threads on a busy Ice Lake with 1.25 MB of L2, with the order switched off for comparison:

| | Sorted | File order |
|---|---|---|
| Prepared pass below 31 fixed splits at medians, core-ns a cell | 1.42, 1.39, 1.46, 1.26 | 1.64, 1.60, 1.58, 1.49 |
| The same below the job's own first five levels | 1.64, 1.74 | 1.82, 1.99 |
| That job as a first search from files, CPU s | 15.9, 15.9, 16.4, 20.0 | 14.7, 13.4, 14.0, 19.5 |
| Dense amounts of 30 features below the splits at medians, seconds of the pass | 4.3, 4.4 | 4.6, 4.4 |
| Level by level on prepared 3M x 600, CPU s | 10.2 | 9.1 |

So the order gains 12% in a prepared 32-leaf pass, less than in the microbenchmark. It gains nothing level by level or for today's sums, and costs this first
search 2% to 19%. It stays because the full-size search is one prepared 32-leaf pass, on processors with a smaller L2, which was not
measured here. Raising `kMinSortedStripeRows` above the stripe size, with a new `kBlockFormat`, turns it off.

## A plan for all columns

The gathers above are replaced. A `SortPlan` has each row's lane in its sorted group of 64, and the destination of each treatment's part of the group. A column
then needs a few shuffles for a group, and one unaligned store for each part. A repair gets a plan of its selected rows, so it selects values in file order.

| Ns a value, 8 treatments, AVX2 on a busy Zen 5, median of 500 | Microbenchmark | In a job |
|---|---|---|
| Scalar gather | 0.31 | 0.45 |
| Shuffles, and a cursor for each treatment | 0.23 | about 0.3 |
| Shuffles, and stored destinations (chosen) | 0.19 | 0.20 |
| The same with prefetched destinations | 0.21 | |

I had estimated 0.14 for the cursors. Building plans row by row cost a holder in a grid of width 8 a further 0.34 ns a cell. Depositing each treatment's bits of the selection halved that.
