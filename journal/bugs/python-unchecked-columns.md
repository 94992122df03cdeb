# A DataFrame's timedelta column escaped the checks without a trace

**Found by** an independent tester (`python_hides_unchecked_columns`).

**Symptom.** `evaluate_policy` gave an uplift of 0.24 for an offer without an effect, with no `unchecked_columns`.

**Cause.** The client left columns that the program cannot read out of its temporary file, so the program never saw their names. It left out the index too.

**Fix.** Each such column, and each repeated name, becomes a list column of nulls, which the program lists as unchecked. JSON, `bool8` and run-end-encoded columns are decoded and checked. So are the index's levels, except unnamed integers: those are positions, which `pd.concat` of the arms would make look confounded.

**Test.** `test_evaluation_lists_column_of_unsupported_type_as_unchecked`, `test_evaluation_checks_encoded_column_and_index`.

**Cost.** An index of customers or dates can now refuse an evaluation, as it does in a file.
