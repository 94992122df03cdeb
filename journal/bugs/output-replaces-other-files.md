# An output replaced a data file or the job file

**Found by** an independent tester (`k36_output_replaces_user_files`).

**Symptom.** `export POLICY --sql` and `manifest export` replaced Parquet files, and `result` the job file, with exit code 0.

**Cause.** A command protected only the inputs that it knew.

**Fix.** Both clients refuse by the type of the existing file, and any output in a table ([design](../outputs.md#which-files-an-output-may-replace)).

**Test.** `tests/integration/test_replaced_files.py`.

**Cost.** An existing output is read once, up to 16 MiB. Each ancestor of an output is probed for a table.
