# The missing value 99 matched the amount 99.000

**Found by** an independent tester of exactness. With `thousands_separator` `"."` and the missing values `[99, "k.A."]`,
every cell `99.000` was missing. Conversely, `"9.999"` matched the cell `9.999` only beside a non-numeric entry.

**Cause.** A non-numeric entry made the reader compare all cells as normalized text, which cuts `.000`.

**Fix.** From reader version 4, a grouped number is compared as spelled and by value. An entry such as `9.999` is 9,999
in such a file and a fraction in Parquet, so it is refused with both spellings that work. A filter's string no longer
takes `99.000` for `99` either.

**Limit.** The entry `"99.000"` is 99 in any job, and so is the category `99.000`: text is normalized without `input.csv`.
Keeping the zeros would change the categories of stored policies.

**Test.** `test_csv_structure.py` and `test_filter_values.py`, which marks the limit as expected to fail.

**Cost.** None.
