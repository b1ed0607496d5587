# fixes9

A model ran these tests. Its scripts are not in this repository.

Found at c1eb178b, with passing controls. A regression works at ea2fa63c. Nodes and database servers are separate processes; the services are threads of one client process that pass real headers.
Tests: `FollowUpKnownIssueTest`.

| Find | Severity | Result |
|---|---|---|
| 01 | High, regression | A marker branch blocks indexed readers of other tables; transactions on different rows deadlock |
| 03 | High, wrong value | fixes6/01 remains for a query by a unique key |
| 02 | Medium, lost data | After `ADD COLUMN`, a keyless undo deletes another transaction's committed row |
| 04 | Medium, wrong value, regression | An independent write confirms an undecided read |
| 08 | Low, wrong value | Unusual negated guards use an undone debit |
| 05, 07 | Low, regression | A needless rollback, and a needless write lock |
| 06 | Low | `executeQuery` still commits and throws |

## What held

- 120 rollbacks of random upserts with two unique columns: 114 exact undos and 6 refusals.
- SQLite: 4 forms of fractional debits were refused at the bound; 8 inserts returned the driver's row id in three modes; a replay with another row id failed.
- Keyless updates and deletes across `ADD COLUMN`: 8 of 8. Row addition marks with a composite text key: 4 of 4. A retry by a text primary key: 3 of 3.
- `lib/lease_check.py`, once: three concurrent readers with five restarts took over a 30 s lease after 36 s.
- 218bb62a had no separate test; no undo above failed to decode.

## Changed tests (read, not run)

| Commit | Verdict |
|---|---|
| bd81d1d1, d51b7fa7, 17ded9ee, 506f6365, c967d425 | Only additions |
| 81000362 | Stricter: it must pass, with `RECEIPT_MISMATCH` and no debit; one new test |
| 218bb62a | Weaker. Dropping the bytes of 0.2 is justified. Dropping the round trip is not: it was the only one of `ColumnTypes`, which `createRecords` never generates |
| 672e02d3 | The deleted expected failure required an immediate takeover by the stored expiry. The replacement requires a takeover after one summed lease. Weaker, but justified: the old one contradicts independence of clocks. Its check against an early takeover is skipped on a slow machine |

## Leads, not tried

- No load with node faults was run, nor markers across a failover or through Spring.
- A pending undo record of the unreleased builds before 218bb62a now decodes its column types as a deferred delta.
- Negative `lease_expiry_ms` values are always due, and might fill the `LIMIT` of the due query.
- `removeRepeatedScans(null)` may drop earlier runs of indexed queries whose keys need the database, beyond 4,096 keys. Since [confirmed and fixed](../bugs/undo/repeated-scan-hides-undone-read.md).
