# `missing_values["*"]` hid the zeros of a rate column

**Found by** an independent tester, as a lead: `init --missing 0 --max-rate ...` wrote a job that `run` refused, because the column "has at most one value".

**Cause.** `"*"` covered the rate column, which the specification did not say.

**Fix.** If `"*"` lists 0, 1 or a boolean, the parser gives that column an entry with the other texts. The policy records it, so everything that reads the policy agrees.
Exempting the column altogether was the first idea, but `evaluate` would then have counted a code such as 9999 as an event, which it now refuses as missing.
Replays of earlier bundles keep their settings.

**Test.** `test_wildcard_of_missing_values_spares_the_two_values_of_the_rate_column`.

**Cost.** None.
