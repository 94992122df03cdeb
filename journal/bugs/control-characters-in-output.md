# `status` printed another user's control characters

**Found by** an independent tester (`status_prints_raw_request_id`).

**How it showed.** A request id with escape sequences made `status` show a refused job as `succeeded`. `list` passed U+009B and U+202E.

**Cause.** Only error messages were escaped. Each command decided for itself, and JSON quoting leaves DEL, the C1 controls and bidirectional overrides alone.

**Fix.** `print_line`, through which commands print lines and JSON, escapes them as `\uXXXX`, which keeps JSON's values. The fields of `status`, and the progress line, also escape newlines.
A second tester found them in the messages of `prepared drop` on standard error. Those, and the ones of `replicate` and `gc` that quote a name, are escaped too.

**Test.** `test_commands_escape_the_control_characters_of_a_request_id`.
