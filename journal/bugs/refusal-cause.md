# `verify` took changed rows for another refusal

**Found by** an independent tester (`verify_takes_changed_rows_for_other_refusal`).

**Symptom.** A changed cell of a rate column gave exit code 2 instead of 4.

**Cause.** The refusal lacked the cause `input_content`. So did those of infeasible limits, too many leaves, fixed splits and respelled categories.

**Fix.** Every refusal of a training job that depends on its rows has that cause.

**Test.** `test_verify_reports_a_refusal_of_changed_rows_as_different_data`.

**Cost.** None.
