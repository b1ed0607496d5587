# fixes6

A model ran these tests. Its scripts are not in this repository.

Found at 3b07be35, with passing controls; each `run` was repeated at ce47ffd5. A regression works at ea2fa63c.

| Find | Severity | Result |
|---|---|---|
| 01 | High, wrong value | A retry that reads another row of the table commits the undone value |
| 04 | High, regression | An independent audit write always fails if the handler read the row before the global transaction |
| 02, 03, 07 | Medium, wrong value | A repeated query, an unrelated write or a guard on a generated column skips validation |
| 05, 06, 09 | Medium, regression | A MySQL upsert, the save of an entity and a second transaction manager fail |
| 08 | Medium, regression | Debits and upserts wait for writers of other rows |

## What held

- 23 of 26 earlier-read cases (46 of 52 runs); the others are 01 to 03. On a contended row, 120 of 120 debits by an undone price were refused.
- Spring: 26 cases with and without open-in-view, on both commits. Their differences are 04, 06, 09 and the first two leads.
- Lazy and transaction-aware routers, a caller's `SUPPORTS` scope and an early executor: 168 requests, all balances right.
- 54 upserts over 15 guard column types equal the drivers'. Among 303 comparisons in all, no failed batch confirmed a missing row; the differences are 05 and the leads.
- `history/lib/run duration=120 rate=25 seed=1201`: 10 faults, 1,904 global transactions, no safety violation. It exited with 1: 147 begins took over 2 s after a kill or pause of all nodes, on four shared cores. I did not judge those.

## Changed tests (read, not run)

| Commit | Test | Verdict |
|---|---|---|
| cc06bd8e | `ReadValidationRun`, `ReadSchema` | Stricter: the exemption is gone |
| cc06bd8e | `DeferredLockTest`: lock count, debit count, insert over a delete | Stricter; a fourth is only renamed |
| cc06bd8e | `DeferredLockTest`: generated key | Drops the assertion of the deleted deferral. Justified: the insert now precedes the conflict, so it is still replayed |
| 41b70417 | `LockingReadTest.effectOnSessionIsNotRepeated` | As strict: it keeps the refusal and adds the hold count |
| 41b70417 | `SessionKnownIssueTest` | The expected failure now also releases the lock. Justified: `LockingReadTest` has the fixed case |
| 41b70417 | Three cases moved to `MysqlCaptureTest` | Stricter: they must pass, on both servers. The added schema filter only excludes other tests' tables |
| da25f914 | `UndoneReadTest` | Stricter: 40001 is no longer accepted |
| 5e758dff | `DriverBehaviorPropertyTest` | Stricter: one more column and time zone |
| 90d2afa4, 776f690b | All | As strict: only additions, imports and formatting |
| 1cd4ac31, 4b4b1812 to a306f78f | All | Only additions |

## Leads, without a script

- A `DeferredResult` of 402 that is set in a transaction which rolls back now becomes an empty 500 (402 at ea2fa63c). Possibly intended.
- An entity of a caller's `SUPPORTS` scope is now detached inside `@GlobalTransactional` (a306f78f). Not tried: whether a change is then lost.
- With `RETURN_GENERATED_KEYS`, a failed local autocommit batch keeps no entry on MariaDB and PostgreSQL, unlike the drivers; its counts say so. `FailedBatch.runAndRollBack` omits the key request ([since fixed](../bugs/jdbc/failed-batch-ignores-key-request.md)). On MySQL the kept entries have no keys.
- Generated keys differ from the driver's for `INSERT ... SELECT` on MariaDB, rewritten MySQL batches, SQLite batches, and unrequested keys of SQLite's explicit ids, upserts and `REPLACE`.
- `executeUpdate` accepts `RETURNING` where the drivers of MariaDB and SQLite throw. A global upsert into a table with only TEXT columns is refused.
- Not run: c967d425; over 2,048 retained keys; `EarlyBeanProcessor` with Spring Security; Boot 3.5.
