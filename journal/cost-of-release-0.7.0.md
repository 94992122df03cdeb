# What the fixes after release 0.6.0 cost

**Method.** CPU seconds of whole commands with their temporary worker and 4 threads, on a Zen 3 with a load of 15 to 30 on 8 cores. Release 0.6.0 alternated with main,
7 times on the small inputs and 5 on the others. Each cell has 0.6.0's median, and main's as a ratio. Single runs vary by up to 20%, and so does a ratio of a small input between series.
The treatment is random, with 4 offers, and evaluations use half of the rows. Standard output was equal, except for the drafts of `init`.

| Input | `run` | With a manifest | `evaluate` | `diff --value` | `report` | `apply` | `init` |
|---|---|---|---|---|---|---|---|
| 50,000 x 21, Parquet | 0.16, 1.15x | 0.16, 0.90x | 0.31, 1.01x | 0.31, 1.02x | 0.29, 1.01x | 0.14, 1.05x | 0.25, 1.05x |
| The same as CSV | 0.20, 1.01x | 0.18, 1.03x | 0.48, 1.18x | 0.52, 1.12x | 0.51, 1.08x | 0.21, 1.05x | 0.44, 1.11x |
| 1M x 100 floats, Parquet | 1.32, 1.03x | 1.14, 0.91x | 2.25, 1.15x | 2.32, 1.11x | 2.10, 1.12x | 0.37, 1.00x | 1.33, 0.91x |
| 500,000 x 102 integers, categories and ids, Parquet | 0.69, 1.04x | 0.50, 1.01x | 3.02, 0.98x | 3.10, 0.96x | 3.02, 1.00x | 0.24, 1.00x | 1.46, 1.03x |
| 500,000 x 51 mixed, CSV | 1.50, 0.94x | 1.30, 0.91x | 5.51, 1.01x | 5.39, 1.12x | 5.21, 1.06x | 1.26, 1.07x | 3.48, 1.07x |

## Changes

The table includes them. Ratios are to 0.6.0.

| Gap | Cause | Change | Its own gain |
|---|---|---|---|
| `evaluate`, `diff` and `report` on floats | A scalar loop selected the [fractional parts](fractional-parts.md), with a call for each key | The vector scan selects them | 1.43x to 1.08x in one series, and 1.15x in the table's |
| `init` on floats | Its loop was unchanged, but was compiled with a call of `trunc` for each cell | A conversion to an integer, and branches for the extremes | 1.17x to 1.00x |
| `evaluate` on texts | zlib's CRC-32 is slow on short texts | libdeflate's, which has the same values | 6.1% to 1.7% of the mixed table's profile |

The rest on floats is the second histogram, which the check needs. Evaluations of CSV lie between 1.0x and 1.2x. Their profile is mostly parsing, and the cause of that gap was not isolated.

## What failed

| Attempt | Result |
|---|---|
| `init`: the counts and extremes in a loop of their own, in local variables | 1.14x. The compiler joined the minimum and the maximum into one chain of blends |
| The byte check in batches of 4,096 texts, one position at a time, so that its counters stay in the CPU's cache | 12% slower in all. Compacting the batch stalled on store forwarding |
| The same with one batch for each length, in a microbenchmark | 38 to 31 ns for an integer, and about 220 to 110 for an id of 32 bytes. That would be about 8% of the evaluation, for a second counting loop that handles neither weights nor tallied values. Not built |

## Still slower than 0.5.0

Release 0.5.0 was not timed again.

| Work | What stands in the way |
|---|---|
| `evaluate` on integers and texts | The byte check is 26% of the profile, and decompression 8%. Nothing else exceeds 3%, so no one change gives 2.5x |
| One process that freezes | In a profile of 2M x 200, the first touch of new pages was 32%, freezing's two passes 12% and the sort 2%. No new attempt: [first-search.md](first-search.md) has the earlier ones |
| A job after one small file has changed | The old stripe's key does not follow from the new inventory, unlike that of a [pruned stripe](bugs/pruned-stripes.md). It needs a stored record from each file to its stripe, and a read that joins old bins with new cells. Not built. The loss is a few stripes of at most 262,144 rows, once |
