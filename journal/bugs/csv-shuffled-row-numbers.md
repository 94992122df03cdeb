# Shuffled row numbers shifted every column

**Found by** a review of the limit in [csv-row-numbers.md](csv-row-numbers.md). A sampled or sorted data frame has such numbers.

**Cause.** Only ascending integers made a file with one more field and an empty last one ambiguous.

**Fix.** From reader version 6, distinct integers in any order do, so the file is refused until `input.csv.unnamed_field` is set.

**Test.** `test_shuffled_row_numbers_must_be_stated_from_reader_version_6`.

**Cost.** A file with a shuffled identifier first, and a trailing delimiter in its rows but not in its header, needs that option.
