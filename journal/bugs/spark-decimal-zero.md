# The Spark query failed for a decimal zero outside ANSI mode

**Found by** an independent tester (`spark_decimal_zero_without_ansi`).

**Symptom.** A categorical `DECIMAL(38, 10)` failed for `0E-10`.

**Cause.** Without ANSI mode Spark prints a decimal with an exponent if that is below -6, which includes zero.

**Fix.** That text is the category `0`. The other values with an exponent are below 10⁻⁶, and fail in both modes.

**Test.** `test_decimal_zero_is_a_category_without_ansi_mode`.

**Cost.** None.
