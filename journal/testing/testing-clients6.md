# Clients and connectors, commit c552c87f

A model ran these tests on four cores, with PostgreSQL 15 and 18.6, MySQL, MariaDB, SQLite and Spring Boot 4.2.1; 02 and 07 also on Boot 3.5.16.
No find needs a fault. Each showed at least twice, and its control passed. Causes come from reading and error messages; none was confirmed with a patched build or compared with an older commit.

## Finds, worst first

| Find | Result |
|---|---|
| 07 | If the data source bean is a `TransactionAwareDataSourceProxy` of a pool, an id from a table commits the open branch without an undo record. A rolled-back debit stays |
| 01 | With Tomcat JDBC or DBCP2, an isolation level leaks into the pool. A REPEATABLE READ transaction loses a confirmed deposit; another gets a false `WRONG_DATABASE` |
| 02 | A `RestTemplate` from `builder.customizers(...)`, or from the application's builder bean, sends no header. A participant with `strict=false` keeps a rolled-back debit |
| 05 | PostgreSQL: an insert into a published table without a primary key is accepted, but the server rejects each attempt of its undo |
| 08 | With an Arabic default locale, PostgreSQL accepts writes but phase two always fails. On MariaDB and MySQL, global writes fail |
| 03 | PostgreSQL: the repair or deletion of a row under a `NOT VALID` domain check, or 18's `NOT NULL ... NOT VALID`, parks its undo |
| 04 | PostgreSQL 18: a debit with `RETURNING to_jsonb(new)` commits an undone value. `RETURNING WITH (...)` is a syntax error |
| 06 | Seven rarer kinds of row, on all four databases, whose write is accepted and whose undo the server rejects |
| 09 | Low: a replay overwrites a committed update instead of the documented 40001, if the write also adds to a counter or is an upsert |

## What held

- **Load** (`fault-load/run`): three node processes, and two plain JDBC services on all four databases, with locking reads, optimistic updates, upserts, savepoints, debits and local writers.
  Two runs, on PostgreSQL 18 and 15: 14,431 transactions, 8,092 reported as committed. 24 kills and pauses of nodes and services, and 3,635 calls of `interrupt`, `cancel` and `abort`.
  No wrong outcome, total or chain of read values, and no hang. The checker reported a row that was deleted on purpose.
- 31 of 33 runs of two-client races, with inheritance, partitions, aliases, views and generated columns. The other two are find 09.
- 62 runs of unusual schemas and PostgreSQL 18's syntax: 42 passed, one had a setup error, and the others gave 03 to 06.
- Statements on HikariCP, Tomcat JDBC, DBCP2 and Druid: 23 of 24 runs. Startups after Flyway or a script on the last three: 6 of 6.
- Turkish and German locales: 18 of 18 runs. `lower_case_table_names=1`: 6 of 6.
- A rollback across two services on Jetty after Liquibase, with `spring.datasource.connection-fetch=lazy` and with Tomcat JDBC: 2 of 2.

## Leads

- SQLite under the load's cancels, aborts and interrupts: hundreds of calls failed with "database connection closed" or "unreachable". Probably `Session.abortConnection` closes a connection that HikariCP lends again.
- SQLite on Tomcat JDBC fails with a `ClassCastException` to `ResultSetMetaData`. It may be the pool's own bug.
- Not run: find 01 for `setReadOnly` and `setNetworkTimeout`; find 07 with Hibernate's default ids on MySQL; a lazy proxy bean over a router of pools that are no beans, which `wrapPool` does not refuse.
- Not tested: network partitions, database restarts, Spring Data repositories, Feign, `WebClient`, gRPC, migrations under load, MariaDB 11, MySQL 8.0 and PgBouncer.
