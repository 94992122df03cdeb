# Ramp-ups in the blind spots of the groupings

Found by an independent tester (`checks_parse_declared_text_as_number`, `ramp_within_one_hour`, `ramp_in_blind_spots_of_bins_and_bytes`).

**How it showed.** `evaluate` reported a gain of 0.10 for a true effect of 0. The order was in `1.1` and `1.10` declared as text, in times
within one hour, in fractional Unix times with 10% outliers, or in the middle of a long URI.

**Cause.** Both reads lost information. Value bins truncate, and the byte check parsed declared texts, dropped minutes and fractions, and saw
32 bytes from either end.

**Fix.** If the value bins merge distinct values, the second read groups by the exact ones. Distinct values have distinct spellings, whose prefixes
are ranges at every resolution. Texts, which can be longer, also get 16 ranges, whose edges come from the 128 distinct texts with the
least hashes. Numbers and times needed no sample. The keys of the bins, which the specification fixes for training, are unchanged.

**What failed.** Any column of fractions has merged bins, so it is read again only if one bin merges 1/16 of the rows. The first version did so
for every large bin except that of 0, and took 2.5 to 2.8 CPU seconds instead of 0.4 to 0.5 on columns with 30% of -999. Counting rows in 64 hash
buckets tells one frequent value from many close ones. Minutes and seconds first took times from 1.5-1.7 s to 1.9-2.8 s. Their bytes are no longer counted from the end.

CPU seconds of `evaluate` on 500,000 rows with four threads, three alternating runs at a load of about 80:

| Columns | Before | After |
|---|---|---|
| 60 integers, 35 categories, 2 hashes | 4.0 to 5.4 | 4.3 to 4.6 |
| 30 floats | 0.45 to 0.65 | 0.50 to 0.51 |
| 20 floats with 30% of -999 | 0.39 to 0.53 | 0.43 to 0.52 |
| 20 timestamps | 1.7 to 2.1 | 1.8 to 2.2 |

**Tests.** `test_exact_groupings.py`, `TextRangeSampleTest`.

**What no rule can decide.** An undeclared column has `1.1` in its early rows and `1.10` in its late ones, and the treated share and the label rise.
If these are app versions, the uplift is false. If they are one price, in two exports of rows that were sorted by an outcome, it is real. The same
holds for `None` and `NA`. The type `text` decides. The last digits of an undeclared `4821.000123` are [checked in the first read](../fractional-parts.md).
