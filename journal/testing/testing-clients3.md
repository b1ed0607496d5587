# Clients and connectors, commit ea2fa63c

A model ran these tests. Its scripts are not in this repository.

Each find showed at least twice, and its control exited with 0 or passed every check once. 01 to 06 and 17 showed on Boot 4.2.1 and 3.5.16.
Causes come from reading or inference; only that of 07 was confirmed separately, on the bare MariaDB server. None was run on release 0.2.

## Finds, worst first

| Find | Result |
|---|---|
| 07 | A plain upsert keeps the old `TEXT`, `BLOB` or `JSON` value, or stores mixed bytes (MariaDB; `JSON` on MySQL) |
| 01 | A response that fails in its body counts as a success; a retry commits two debits |
| 08 | `setObject(stream, Types.BLOB)` stores 2,004 bytes |
| 13 | A failed autocommit batch on MariaDB reports successes that it has rolled back |
| 12 | A MySQL upsert batch returns another row's generated key |
| 03 | An asynchronous initiator answers 200 for a rollback, and loses the body of a commit |
| 02 | A router that overrides `determineTargetDataSource` keeps a rolled-back write |
| 16 | A Flyway backfill under READ COMMITTED skips a row whose write is undone |
| 15 | An upsert misses a conflict whose deletion is undone, and updates another row |
| 05 | A `WebClient` chain without a transaction joins another request's, and is undone |
| 11 | SQLite's multi-row `REPLACE` with a NULL key survives a rollback |
| 10 | Getters of MariaDB's `RETURNING` change a `TINYINT(1)` and a `DATETIME` |
| 04, 09, 18, 14, 06 | Valid use fails: a Spring client on an `HttpClient` bean; `java.time` arrays, also from Hibernate; SQLite's `RETURNING` with a trigger; a handled 404 |
| 17 | `afterCommit` runs for a rollback inside a `SUPPORTS` scope |

## What held

- **Load** (`isolated fault-load/run`): three node processes, four Spring instances on PostgreSQL, five call styles over two hops, `@Async`, `Callable`, listeners and a hot debit.
  No wrong outcome or total. The script cuts no response in its body.
  - No faults: 1,405 orders, of which only the intended ones rolled back.
  - Boot 4: 28 faults (nodes killed, paused and cut off; services paused and terminated), 7,856 orders. No listener was lost.
  - Boot 3.5, virtual threads: 34 faults, 6,599 orders. Six service kills lost five listeners, a known issue. A first attempt failed at startup: no node listened within 10 s on busy cores.
- `statement-comparison`: about 57,000 random cases against the bare drivers, about a quarter beside a write that is undone. They gave 11, 14, 15 and the leads below.
- `driver-comparison`: 20,598 setter cases and 4,488 getters; they gave 07, 08 and 10. Much of its output is noise from objects' identity texts.
- `ddl-comparison`: 368 of 368 local DDL and uncaptured statements matched in success or failure.
- `lead-common-pool-task`: in 63 batches, no common-pool task joined another's transaction. Waiting in `begin` does run the queued orders nested.

## Leads

Seen once or twice in a comparison, without a script of their own:

- Connector/J: after `setObject(bytes, Types.OTHER)`, a rollback left the value (3 cases).
- MariaDB: a multi-row upsert that changes a primary key and changes it back left its undo record.
- MariaDB and MySQL: a multi-table `UPDATE` whose assignments read assigned columns, or use `DEFAULT`, stores other values than the driver. So did one `UPDATE ... WHERE id IN (SELECT ...)`.
- `api-comparison`: `executeQuery` of an update commits it and throws, where MySQL's and SQLite's drivers refuse it; a surplus parameter is ignored; `getGeneratedKeys().first()` fails;
  a plain `Statement` batch has no keys; `RETURNING` ignores `setMaxRows`; SQLite's keys differ.
- MariaDB with `useServerPrepStmts`: a batch whose parameter type changes can store other values.
- PostgreSQL: five multi-row writes differed in a unique violation, probably from the physical order of rows.

Not run: 01 and 04 with Feign; any gRPC scenario (read only); the privilege fixes clients2/03, 05 and 06; fixes2/01; `LazyConnectionDataSourceProxy.setReadOnlyDataSource` with an unwrapped pool;
a response written inside an attempt whose unknown outcome `@Retryable` later resolves.
