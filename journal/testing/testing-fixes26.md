# fixes26: fc09d013, compared with 8c50b7a4

| Find | Kind | Result |
|---|---|---|
| 01 | Regression of 582e4925 | A default `mysqldump` that waits for an open transaction holds the marker's lock, which stops phase two |
| 02 | Incomplete de6562be | A trigger's time is not restored with two time columns, beside one unrestorable row, or beside another table's safe trigger |
| 03 | Regression of 12a59003 | A nested call with copied headers, by a template that shares the interceptor, is taken for the outer call: a failed one commits, a successful one rolls back |
| 04 | Older | An unwrapped PostgreSQL replica accepts `BEGIN` and refuses `COMMIT`; the next borrower reads an old snapshot |
| 05 | Older | After a reset of `transaction_read_only`, a replica's write survives the rollback |

## Held
- Marker: 8 restores of a real dump under load, stopped before `quorate_checkpoint` (2 servers, 4 isolation levels, 2 instances). No write reached the restored table, and none of 2,562 earlier writes was refused. 8c50b7a4 accepts such writes. 10 runs with full, partial or no grants on the marker worked.
- Trigger times: 16 cases on each server. Under `secure_timestamp` the undo completes. An outside write parks the undo, as before.
- Computed keys: 3 qualified forms are refused with 0A000.
- Replica: 28 cases, with and without autocommit; only 05 left a write. A prepared query survives `ADD COLUMN`.
- Templates: 4 forms that wrap their own factory and change the URL commit and roll back correctly.

## Changed tests
- `ReplicaWriteTest.procedureOfReadOnlyPoolDoesNotWrite` replaces PostgreSQL's manual-commit mode by autocommit. It should run both. The file's other changes are stricter.
- `UndoKnownIssueTest` moves its expected failure to PostgreSQL; `TriggerTimeTest` asserts the MariaDB case. As strict.
- `HttpPropagationTest` only gains tests. 582e4925 and 5521fc4f change no existing test.

## Seen once, without a script of their own
- `QuorateSchema.findProblems` lists no missing grant on the marker, although `quorate check` promises every grant. `OWN_OBJECT` does not match its name.
- Autocommit `DISCARD ALL` on the replica now fails with 25001 (regression of 603b6500).
- A table name with a dot still gives 42S02 for a computed key.
- A second template over the first's wrapped factory, with a changed URL, still rolls back.
- The README's known issues still list what 5521fc4f, 603b6500 and 12a59003 fixed. The backup table in operations.md names only the `quorate_` tables.

## Leads, not run
- `JdbcTccStore` never enables the marker. The fast path of `applyBinding` does not read it for up to 1 s.
- A rebind after an aborted restore; ambiguous local times under `SET timestamp`; the replica behind PgBouncer or on a real standby; node faults.
