# `evaluate` certified ramp-ups along times such as `20250106 09:30:00`

**Found by** an independent tester of the [fix for text dates](ramp-up-along-text-dates.md).

**Symptom.** A ramp-up passed along compact times, and those of Apache, Db2, Exif, SQL Server, JavaScript and `asctime`. `init` did not list such a column
in `treatment.check_columns`.

**Cause.** `resembles_date` does not match them, so their keys were hashes, or the time of day as a serial number. The parser also took the hour of
`Mon Jan 06 09:30:00 2025 PST` for the year, and `Asia/Novosibirsk` for November.

**Fix.** `resembles_timestamp` matches them. `resembles_date` is unchanged, because filters depend on it. Such a column is checked as ISO 8601 would be, and keeps
its other checks, because `20250106-0012` may be an identifier. Two conversions of one column could also share a cache key, and now do not.

A first version replaced the hashes. It accepted 53 more of the tables with placeholders below, but certified 28 confounded tables that had been refused.
So `19000101 00:00:00` is [still no placeholder](inferred-checks-ambiguous-inputs.md).

**Tests.** `tests/integration/test_inferred_checks.py -k "export_notation or init_skips or resembles_a_time"`. 46 of these 66 fail without the fix.

**Measurement.** Each line has 138 seeded tables: 23 notations, 14, 120 or 900 days, and the name `date` or `contact_date`.

| Rows | Refused before | Now | As ISO 8601 |
|---|---|---|---|
| Randomized, in the order of time | 0 | 0 | 0 |
| Randomized, sorted by treatment and label | 0 | 0 | 0 |
| Randomized, with 1900-01-01 in uncontacted rows | 63 | 54 | 0 |
| Randomized, treated rows in business hours | 28 | 28 | 0 |
| Randomized, treated rows on weekdays | 44 | 52 | 46 |
| Gradual ramp-up | 71 | 138 | 138 |
| One step | 87 | 138 | 138 |
| Another allocation on weekends | 69 | 115 | 115 |
| A pilot of 30%, then a full rollout | 67 | 109 | 92 |
| Another allocation at night | 29 | 29 | 0 |

Ten results became worse, and all ten equal that of ISO 8601. Nine are treated rows on weekdays under the name `date`, which is taken for the date of assignment.
One is a pilot that the misparsed year had exposed. On the real loan offers and credit defaults, 16 evaluations have the same result as before, also
with four added columns of such times, and `init` drafts the same jobs.

**Cost.** Such a column is read once more. The time was not measured. `init` now lists it in `treatment.check_columns` even if it follows the treatment, as it does other dates.
