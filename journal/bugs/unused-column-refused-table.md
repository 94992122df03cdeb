# An unused column refused its table

**Found by** an independent tester: 10 nested structs in Delta (`delta_nested_column_refused`), and the Iceberg default `0E-8` (`iceberg_decimal_default_refused`).

**Cause.** The schema had the nesting limit of a request. A decimal default could have no exponent, and any invalid default refused the table.

**Fix.** The Delta parser drops all below the top-level fields. Both formats share one decimal parser. An invalid default makes only its column unreadable.
The column mapping mode is now read in any case.

**Test.** `test_unused_column_may_have_any_depth`, `test_reads_decimal_default_with_an_exponent`, `MakesOnlyTheColumnWithAnInvalidDefaultUnreadable`.
