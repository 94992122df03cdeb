# An empty part named .txt was skipped

**Found by** a review.

**Symptom.** A part of 0 bytes beside CSV parts named `.txt`, or without an extension, counted as a file without rows.

**Cause.** The refusal knew only the extensions of CSV, TSV and Parquet.

**Fix.** It also applies to the extension of any CSV file of the input that has rows.

**Test.** `test_empty_file_is_refused_if_it_has_the_extension_of_a_csv_part`.
