# Python refused Decimal numbers, NumPy keys and UUID cells

**Found by** an independent tester, as a lead.

**Symptom.** A `Decimal` resolution, NumPy integers as keys of `treatment.costs`, and `uuid.UUID` subjects raised an error.

**Cause.** The conversions to JSON and to text lacked those types.

**Fix.** They are converted. A `Decimal` must equal its float's shortest decimal, which a JSON number means.

**Test.** `test_python_takes_uuid_subjects_decimal_numbers_and_numpy_keys`.

**Cost.** None.
