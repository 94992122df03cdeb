# AWS profiles: keys, processes and endpoints

**Found by** an independent tester of operations, and as suspicions by a reviewer of the source.

| Symptom | Cause | Fix |
|---|---|---|
| Keys in `~/.aws/config` were ignored (`aws_config_keys_ignored`) | The SDK reads only the credentials file | Both files are read |
| Rotated keys were unused for 5 minutes, and those of a `credential_process` for ever (`rotated_aws_keys_unused`) | The SDK's reload interval | The files are reread each second, and a denial reruns the process, at most every 10 s |
| A `credential_process` that hung blocked all S3 requests | The SDK runs it without a timeout | It is killed after 30 s, and the request is unavailable with that cause |
| A profile's `endpoint_url` was requested as `BUCKET.HOST` | Only an endpoint from the environment selected path-style requests | So does the profile's, unless it sets `addressing_style = virtual` |
| A `credential_process` in the credentials file and upper-case key names were ignored (`aws_profile_forms_ignored`, from a tester of the clients) | botocore merges both files and ignores case. The SDK does neither | Each name is looked up in both files, in lower and upper case |
| `[profile "loans"]` gave a 403 without a cause | The SDK's parser skips that section | Not read. The denial names the profile and the expected form, also for names in mixed case |
| A process ran for each request if its `Expiration` had the offset -05:00 or was after 2262, and expired keys with +05:30 were kept | The SDK's `DateTime` ignores the offset, and overflows | The parser of the AWS Common Runtime, with an upper bound |
| After that lookup by name, `[profile default]` hid the keys or the `credential_process` of an earlier `[default]` (`aws_second_section_hides_keys`, from an independent tester) | The SDK's `GetValue` sees only a profile's last section | Its typed getters are the fallback. Upper-case names are still read only in the last section. Test: `test_reads_profile_forms_of_aws_cli` |
| A `credential_process` with `roles[0]` was ignored, and so were the endpoint and region after it. One with a quoted ` ;` was cut (`aws_process_with_brackets_ignored`, from an independent tester) | The SDK's parser takes such a line for a section header, and ignores quotes | `AwsProfileFile` reads the command, and is the fallback for the endpoint, region and addressing style. Keys after such a line are still skipped, so the process supplies them. Tests: that one, `test_uses_endpoint_of_profile` and `test_uses_region_after_line_with_brackets` |

The suspicion that `endpoint_url` is ignored was refuted: 0.4.1 reached that server.

**Test.** `test_s3_configuration.py`. Its test of endpoints runs in a network namespace without a route.

**Cost.** A profile with a `credential_process` no longer falls back to instance credentials. The record of a store
now names the profile's endpoint, so such a store counts once more as used for the first time.

Keys after a line with brackets were lost in the same way. `AwsProfileFile` is now the only reader of a profile's keys and process, under names in any case.

An independent tester found that the SDK's general `endpoint_url` then hid a `services` setting after such a line, so a job read another server
(`aws_services_endpoint_after_brackets`). `AwsProfileFile` now alone decides the endpoint, and the SDK client's own lookup is disabled.
Test: `test_services_section_after_line_with_brackets_overrides_general_endpoint`.

An independent tester found that this parser ignored an `endpoint_url` under the profile's own `s3 =`, which the SDK had read (`aws_nested_endpoint_ignored`).
It applies again (`test_uses_endpoint_of_profile`).

An independent tester found misindented profiles whose endpoint 0.4.1 had read, and this parser lost, so requests went to the default endpoint.
A `services` section now ignores indentation, an empty setting such as `cli_pager =` nests nothing, and any setting under `s3` or `s3api` is a fallback.
`NAME: VALUE` is read too. An `endpoint_url` under another service, which 0.4.1 used for S3, stays ignored. Test: `test_uses_endpoint_of_irregular_profile`.

An independent tester of the connectors found that an `endpoint_url` under `s3 =` then overrode a later general one, so a job read another server than in
0.4.1 (`nested_endpoint_overrides_general`). The last setting applies again, as in the SDK. The test is the same.

An independent tester found that a `services` section then lost an endpoint that was indented correctly (`aws_services_indentation_ignored`). An unindented line no longer replaces
a nested value, an empty `addressing_style` nests nothing, and `sts =# comment` starts a service. The same test covers them.

A tester of that fix found the endpoint lost after another empty setting, and the first of two unindented ones used (`aws_services_endpoint_lost`). An indented name with `_`
now starts no service, and an unindented line is skipped only after an indented one. The same test covers them.
