# Clients and connectors, commit 9f826b3

A model ran these tests.

Spring Boot 4.2.1, PostgreSQL 15, MySQL 9.6 and MariaDB 10.11.19. `lib/` extends `../spring/lib`. Each find showed at least twice, and its control exited with 0 once.
02 also showed on Boot 3.5.16. Causes come from reading the code; none was confirmed with a patched build.

## Finds, worst first

| Find | Result |
|---|---|
| 03 | After the `GRANT` that a refusal names, a rollback silently loses cascaded rows, or keeps a trigger's rows |
| 02 | After a restart, confirms run before `@EventListener` methods are registered: 0 of 20 labels. It depends on how TCC-1 is read |
| 09 | A write in `@PostConstruct` bypasses the wrapper without any migration. It shares K19's mechanism |
| 01, 04 | The wrapper reads the pool's settings from a connection that a migration changed: inserts survive a rollback; the restart fails |
| 07 | A Spring Data JDBC `@Version` is not declared: 1,095 commits instead of 70 |
| 05 | On MariaDB, a column grant hides `ON UPDATE SET NULL` |
| 06 | Writes are accepted without the privileges for their undo: 11 cases |
| 08 | An annotated repository interface throws `NullPointerException` |

## What held

- **Load** (`fault-load/run`): Spring Data JPA and try-confirm-cancel stores on MySQL and MariaDB, two instances each. Faults: killed and paused services and databases,
  killed connections, and a paused cluster. The three nodes ran under `quorate dev`; none was killed or cut off. The volume is low, on three cores.
  - Run 1: 28 faults, 618 orders (353 committed), 1,044 action branches. No violation, and all totals were exact.
  - Run 2 was not checked. A database fault ended an instance's startup, and the script exited with 2. It now starts such an instance again.
  - Run 3: 13 faults, 384 orders (220 committed), 654 action branches. No violation, and all totals were exact.
- **Spring Data JPA against `quorate.enabled=false`:** 21 operations on both servers, with and without a local transaction and batching. All 84 rollbacks left the initial rows.
  Of 84 commits, 74 matched (4 of them compared by result only), 2 differed as expected after an exception, 4 are find 08, and 4 are the first lead.
- **Accounts:** an insert-only account with a `phase-two` account was undone 4 of 4 times. Unreadable columns, a read-only cascade child, and MariaDB triggers under column grants left no change.
- **Migrations:** without `SET`, Flyway, Liquibase and `schema.sql` worked. Flyway with `SET search_path` worked, also after a restart.
- A Spring Data JDBC repository's `@Version` is declared under `spring.main.lazy-initialization`.

## Leads

Seen, without a script:

- A JPQL bulk update of a `JOINED` hierarchy fails in a global transaction with "Table HT_pay doesn't exist", not 0A000. Probably Hibernate ignores the refusal of its temporary table.
- Phase two loads definitions into the shared catalog with its own account. After an undo by a `BYPASSRLS` account, the row-level security refusal of a cascade was skipped.
  PostgreSQL's count of written rows then rolled the delete back. MySQL and MariaDB have no such count: try two accounts that see different foreign keys.

Not run:

- `TryExecutor.runTry` does not catch a checked exception, as from Kotlin, so the record would stay `RUNNING` and be cancelled without end.
- A second data source that a `BeanPostProcessor` depends on may be created before `DataSourcePostProcessor`, and stay unwrapped.
- `SET ROLE`, MySQL roles, MySQL 8.0, Resilience4j and TLS.
