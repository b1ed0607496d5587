# Six Spring and JDBC fixes, commit 31a423b7

A model tested 26bc5bae, 62152ea1, c3581ffb, 0e386e81, fc09d013 and a7fa75cf with PostgreSQL, Spring Boot 4.2.1 and one node, and compared with 8c50b7a4.
Each find showed at least twice, and its control passed. Causes and the responsible commits come from reading, not from a bisection.

## Finds, worst first

| Find | Origin | Result |
|---|---|---|
| 03 | Older; 26bc5bae is incomplete | A local derived delete (`deleteByState`) of a row with an undecided delete returns 200, and the undo restores the row |
| 02 | Older; 26bc5bae is incomplete | An unchanged `save` of a preloaded entity is still lost if the transaction also writes an excluded table |
| 01 | Regression, 26bc5bae | After one rightful rollback and a new query, every second non-writing global transaction of the request rolls back, and a writing retry fails once more |
| 04 | Regression, 0e386e81 | `ddl-auto=update` repeats `ALTER COLUMN` for some `columnDefinition`s. A long writer then stops the startup of an unchanged release |
| 05 | Regression, 26bc5bae | After a read of another table, an unchanged `save` in an excluded table fails while the coordinator is down |
| 06 | Older; documentation | Entities of an 80,000-row scan are not validated at the global commit. Only the JDBC page has that exception |

## What held

- Unchanged `save` and `deleteById` fail on an undone value, and a retry of the `save` commits. Preloaded entities are validated for scans of up to 5,000 rows.
- c3581ffb and 62152ea1, in 25 s without faults: 851 global writers (259 rolled back) and 1,753 requests that scan and write, half with a retry that omits the query. None of 851 stored sums had an undone value. The checker had no self-test.
- a7fa75cf: five forms of `getAsyncExecutor` propagated the transaction in 10 of 10 rollbacks.
- 0e386e81: an undo at startup restored its row and advanced its version with a pool of two. `create-drop` ended cleanly four times.
- fc09d013: EclipseLink starts and is correct with `eclipselink.cache.shared.default=false` and identity ids (one run).

## Changed tests (read, not run)

- `EarlierReadTest.independentWriteIgnoresTwoSuspendedWriters` is stricter: the same query, no expected failure, and one more assertion.
- `writersThatBeginAfterAScanFailNoWrite`, now in `LaterWriterTest`, has stricter assertions but easier timing. It waits until the scan's validation reaches the coordinator, and ends the earlier writer on another thread.
  So it no longer covers writers that begin within the batch delay (2 to 65 ms), and the original's expected failure was deleted.

## Leads

- A retry that starts with `SELECT ... FOR UPDATE` after a preloaded, undone entity fails once more, on both commits.
- An independent `REQUIRES_NEW` that reads the suspended transaction's row fails with 40001 even if it writes only an excluded table, on both commits.
- docs/guides/jdbc.md still says that the values of a local transaction that failed with 40001 are never validated.
- Not tested: MySQL, MariaDB, SQLite, Boot 3.5, failovers, several persistence units, routing data sources, EclipseLink's refusals, and 04 with a parked undo.
