# Partition codes were read as floats

**Found by** an independent tester of values: `apply --key branch` turned the directories `1000`, `1E03`, `2E417` and
`5E902` into two keys. A tester of the connectors saw that pyarrow's decimal partitions `0E-18` and `1.00000000000E-7`,
and Delta's double `1000000000000000000000`, gave other categories than the flat file.

**Cause.** Any digit with an exponent was a float, even one that overflows. Decimals were recognized only without an
exponent, and digits without a point always stayed an integer.

**Fix.** From reader version 4:

- A float has an exponent as some writer prints it, and neither overflows nor underflows. If two different numbers would
  get one text, the column stays as spelled.
- A decimal may have the exponent that Arrow, Java and Python print below 10⁻⁶.
- Beside fractions, an integer that is a float64's shortest digits padded with zeros is that float.

**Limit.** The directories `x=1` and `x=1000000000000000000000` alone may be decimals or doubles, and are read as decimals.

**Test.** `PartitionValuesTest`, and pyarrow's own directories in `test_parquet_types.py`.

**Cost.** None.
