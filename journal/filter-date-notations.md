# Date filters compared other notations as bytes

**Found by** two independent testers. `issued != "2023-07-01"` removed nothing from cells such as `20230701`. And
`sent < "2023-07-01T14:30:00"` kept all of July 1 in BigQuery's `2023-07-01 15:00:00 UTC`, because a space sorts before `T`.

**Cause.** Equality accepted any cell that no date pattern matched. Text that sorts by time but is not ISO 8601 was
checked only for its year's separator.

**Fix.** From reader version 4, equality refuses a cell with a year or five digits in a row, and any number against a
sortable date. The reverse, `"20230701"` against a date of that year, is refused too. Sortable text is parsed, and refused
where byte order and time give different answers. Periods are [refused by type](parquet-writer-types.md).

**Test.** `test_filter_values.py`, also with words and versions that must stay comparable.

**Cost.** None in format or protocol.

## Names with a year

**Found by** an independent tester of the clients (`campaign_name_filter_refused`). `campaign == "May 2024"` was refused beside `Black Friday 2024`, which 0.4.1 read correctly.

**Cause.** Any text with a year or five digits counted as a date.

**Fix.** A text with a word is a name, unless a part of it is a date. The job and SQL share both regular expressions. The reference compares such texts as bytes, and needed no change.

**Test.** `test_name_with_a_year_differs_from_a_date` and `test_refuses_date_with_words_in_another_notation`, whose cells `test_sql_filters.py` uses too.

**Cost.** A month without a day in an unlisted language, such as `toukokuu 2024`, counts as a name, as in 0.4.1. A name without three ASCII letters in a row is still refused.
