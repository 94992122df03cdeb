# Confounding along the fractional part of a number

## Problem

Value bins keep the highest bits of a number, and the byte check reads a column of fractions again only if one bin is crowded. So `evaluate` missed a
ramp-up along the serial number in `4821.000123`, and an allocation by the time of day in a spreadsheet's date, such as `45123.75`.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| The byte check for every column of fractions | A second read, which [took 5 to 6 times as long](bugs/blind-spots-of-groupings.md) on columns of floats |
| The same, for short decimals or small inputs | Every price pays, or a larger input gets the weaker check |
| The digits of the sampled values | The sample has only hashes, and the power of 2,048 rows |
| A second histogram in the first read, of the fractional parts (chosen) | It has up to 128 bins without edges, so it resolves 10^-6 as it does 0.5 |

Its groupings are those of the value bins, and the rows without a fraction are one more group. With weights, an imbalance of these unweighted counts only
requests the byte check. Training does not have it, because the specification fixes its groupings.

## Results

Refusals of 20 tables with 6,000 evaluated rows:

| Tables | Before | After |
|---|---|---|
| Randomized, with 40 columns of fractions | 0 | 0 |
| 30% to 70% along a serial number after the decimal point | 0 | 20 |
| 70% instead of 30% in the last quarter of each day | 0 | 20 |

`evaluate` on half of 1,000,000 rows with 30 floats takes 0.92 to 1.00 CPU seconds instead of 0.79 to 0.81, in three alternating runs with two threads on a busy machine.

On 100 floats that was 1.4x, until [the vector scan selected the fractions](cost-of-release-0.7.0.md).

## What stays open

Digits that follow random decimals, as in `4821.57000123`, are merged again. Each further position would need its own histogram.
No rule can decide the [spelling of an undeclared number](bugs/blind-spots-of-groupings.md).
