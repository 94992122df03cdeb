# Checking the columns that are not features

## Problem

`init` leaves out dates and protected attributes, and only features were checked. On 200,000 generated rows without an
effect, whose treated share rose from 10% to 50% while the base rate rose from 4% to 7%, `report` found the policy better
than the control. So it did when both depended on `age`.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Freeze the columns like features | A job that cites a manifest has old dates, which all fall into the last bin. Parquet dates have no edges. |
| Reuse the evaluation's check | It needed a read to find a column's kind, one for percentiles or a text sample, and one to count |
| One histogram of key prefixes (chosen) | |

Every cell becomes a 64-bit key that keeps the order of numbers and times. The histogram drops low bits until at most 1,024
prefixes remain. A subset never needs more dropped bits than all rows do, so partial histograms merge to the same bins in
any order. That takes one read and no type declaration, and no cell is invalid. It replaced the evaluation's three steps.

The first limit of 2^19 counters let a task hold 12 MiB while it merged bins, twice its uncharged scratch memory, so it is 2^18.

## Cost

5M x 100 realistic Parquet values on six cores of a busy machine, in CPU seconds of three alternating runs:

| Command | Before | After |
|---|---|---|
| `run`, adding a timestamp, an integer and a text column | 4.3, 4.9, 4.9 | 4.6, 4.8, 5.3 |
| `evaluate`, release 0.3.0 against both new checks | 3.5, 3.6, 4.2 | 5.2, 5.7, 6.2 |

The scalar hash lookup of the histogram is the largest part of an evaluation.

## Advice

Strata on a feature that was measured after the treatment hide the uplift, so the error advises removal first. Strata on
dates give a policy that refuses later rows, so for a date it names a period. Binary segmentation of the treated share
finds the periods, by day and then by hour. The longest one may be a 100% rollout, so the error names the one with the most
rows in the smaller of the control and the rest.

`init` does not list row numbers or identifiers: in a file that is sorted by treatment, they determine it.
