# Clients and connectors, commit 8c50b7a4

A model ran these tests on four cores, with PostgreSQL 15, MySQL, MariaDB, SQLite, and Spring Boot 4.2.1 and 3.5.16. Only 03 has a fault. Each find showed at least twice, and its control passed. Causes come from reading and error messages, not from a patched build or an older commit.

## Finds, worst first

| Find | Result |
|---|---|
| 06 | With default open-in-view, a global transaction's `findById` gets an entity that the controller loaded. Nothing validates it, and a remote debit commits on an undone value |
| 07 | A local `save` or `deleteById` sends no write if an undecided transaction made the same change. HTTP 200, and the undo then reverts it |
| 09 | PostgreSQL: the replay of a local transaction drops `Blob.setBytes`, and commits the rest |
| 01 | `@Bean getAsyncExecutor()` is never initialized. `@Async` calls fail, and an after-commit listener is lost with only a log entry |
| 08 | A replay compares the application's own mutable objects. A changed `byte[]` commits on an undone read; an unchanged SQL array or LOB fails with 40001 |
| 02 | EclipseLink's defaults: an undone id allocation issues ids twice, and its shared cache commits a balance of 69 instead of 99 |
| 03 | `ddl-auto=update` bypasses the migration guard. After a kill and an upgrade, the undo of a delete is parked |
| 10 | MySQL and MariaDB: after a `DROP`, a migration's `ROW_COUNT()` is -1 |
| 04 | MariaDB: a JPQL delete of an entity with an `@ElementCollection` is a syntax error, also outside global transactions |
| 05 | MariaDB and MySQL: an upsert from its own table, which jOOQ sends for `update().returning()` on MariaDB, fails with 23000 |

06, 07 and the cache of 02 are close to the known issues about caches, earlier reads and read-only requests. Each README states the difference.

## What held

- **Load** (`fault-load/run`): three nodes, three JPA services on three database servers, and four HTTP clients; one run on Boot 4, and one on 3.5 with virtual threads.
  7,260 global transactions (3,612 committed), 1,770 local ones, and 34 kills and pauses of nodes, services, MySQL and MariaDB.
  No wrong outcome, balance chain or after-commit callback in 8,737 entries. The checker had no self-test.
- Spring Data JPA, Envers, jOOQ, JDBI and Spring JDBC against the bare driver, with commits, rollbacks and forced replays: 1,673 of 1,760 runs were equal, and every rollback restored its rows.
  The others are 04, 05, 08, refusals of `unwrap`, 40001 after `SET` or `unwrap`, and the first two leads.
- MyBatis-Plus, Spring Data JDBC, Session, Batch, Integration, Modulith, Quartz and ShedLock on Boot 3.5: 147 of 150 runs. In the other three the test's own job ran outside the transaction.
- Statement forms on four databases: 134 of 137 runs; the others are 04 and 05. Flyway scripts on an existing resource equal the bare driver's result, except for 10.
- Feign with forwarded headers, `/actuator/refresh` and lazy initialization: 9 of 9 requests.

## Leads

- Generated keys are `Long`, where MariaDB's driver gives `BigInteger` and SQLite's `Integer`. A SQLite batch returns keys, and its driver none (SQL-7).
- In three runs of one local transaction, an identity value was 11 instead of 10. Not investigated.
- The startup is refused for a `@RefreshScope` data source, and for a static `@Bean` method of the entity manager factory.
- Not run: a `Blob` that is read after a lock wait has returned its connection; lazy associations in deferred after-commit listeners.
- Not tested: network partitions, gRPC, Liquibase, migrations under load, PgBouncer, MariaDB 11 and MySQL 8.0.
