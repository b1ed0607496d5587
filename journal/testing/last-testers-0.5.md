# What the last testers of 0.5 found

Seven models tested the real system. Three tested e8a7e4c0, the base: the core, the clients and the operator's tools. Four tested the fixes that followed it, which they had not written: the wrapper, recoveries, Spring with migrations, and the last fixes. Three of them then fixed their own finds.
The load average was 20 to 48 on 8 processors, so no time bounds were judged. Most causes come from reading the code, and the scripts are not in the repository. Not every find has a control, and not every fix was retested with its script.

## Finds

"Regression" means that the base passes, so one of these fixes caused the bug. What remains of a find is in the [known issues](../../docs/reference/known-issues.md).

| Origin | Finds | Fixed | Partly fixed | Open |
|---|---|---|---|---|
| Release 0.4 fails too | 8 | 7 | 1 | 0 |
| The base fails, and 0.4 does not | 9 | 9 | 0 | 0 |
| The base fails, and 0.4 was not run | 6 | 4 | 1 | 1 |
| Regression | 10 | 7 | 1 | 2 |
| Manual | 3 | 3 | 0 | 0 |
| All | 36 | 30 | 3 | 3 |

| Find | What happened | Origin | State |
|---|---|---|---|
| core/01 | Prepared mode: a deferred trigger wrote to another connection's schema | Base, not 0.4 | [Fixed](../bugs/jdbc/prepared-deferred-trigger-schema.md) |
| core/02 | Prepared mode: a request's search path stayed in the pool, so later requests wrote to its schema | Base, not 0.4, in two of three cases | [Fixed](../bugs/jdbc/prepared-search-path-stays-in-pool.md) for those cases |
| core/03 | Variants of both remained: MySQL's `USE` with `setCatalog`, and `setSchema` after a later write | Base, not 0.4, in one of two cases | [Fixed](../bugs/jdbc/prepared-search-path-stays-in-pool.md); the second is now refused |
| clients/01 | With an order of `@EnableTransactionManagement`, a method that threw committed, and `@PreAuthorize` was skipped | Base, not 0.4 | [Fixed](../bugs/spring/advice-order-commits-failed-method.md) |
| clients/02 | An executor's wrapper hid a task's failure, so the step and its fallback both committed | 0.4 | [Partly fixed](../bugs/spring/wrapper-hides-future.md): not for a timed `get` or an `ExecutorCompletionService` |
| clients/03 | On Jetty, a participant's forward lost its body | 0.4 | [Fixed](../bugs/spring/jetty-forward-loses-body.md) |
| clients/04 | Behind PgBouncer, a query at REPEATABLE READ returned an undone write | Base, not 0.4 | [Fixed](../bugs/reads/assumed-isolation-level.md) |
| clients/05 | A report on a lagging replica showed half of a transaction | 0.4 | [Fixed](../bugs/reads/replay-forgets-related-keys.md) in a second attempt |
| clients/06 | After a replay, a report on the primary showed half of a transaction | 0.4 | [Fixed](../bugs/reads/replay-forgets-related-keys.md) |
| clients/07 | Behind PgBouncer, another client's isolation level made a query return an undone write | 0.4 | [Fixed](../bugs/reads/assumed-isolation-level.md) |
| clients/08 | After a change of MySQL's default isolation level, queries returned undone writes | Base, not 0.4 | [Fixed](../bugs/reads/assumed-isolation-level.md) |
| clients/09 | Node.js: a release during a local `COMMIT` reported a failure for a committed write | Base, not 0.4 | [Fixed](../bugs/gateway/node-release-destroys-pending-commit.md) |
| clients/10 | A rollback after an include dropped Spring Security's headers (no control) | Base, not 0.4 | [Fixed](../bugs/spring/include-drops-security-headers.md) |
| clients/11 | Spring Session needs `quorate.requires-new`, which the guide did not say | Manual | Fixed in the guide to scopes |
| operator/01 | The DDL guard rejected the keys of a restored dump | 0.4 | [Fixed](../bugs/migrations/ddl-guard-rejects-restore.md) |
| operator/02 | After a dump's restore, an undo reported a renamed enum value | Base, not 0.4 | [Fixed](../bugs/migrations/restored-enum-parks-undo.md) |
| operator/03 | After `quorate migrate` added an inheritance child, a query returned an undone write | 0.4 | [Fixed](../bugs/migrations/query-misses-new-child.md) for that command |
| operator/04 | After a restore of all nodes, the switch to version 5 could not end before the services started | Manual | Fixed in the upgrade guide |
| operator/05 | The runbook resumed the traffic before the orphans were resolved, so their rollback was refused | Manual | Fixed in the runbook |
| operator/06 | A run after an interrupted `quorate migrate` skipped the wait for cached definitions (by reading) | Base | [Fixed](../bugs/migrations/query-misses-new-child.md) |
| jdbc/01 | A `CopyManager` import deadlocked with checkouts for 10 s | Regression | [Partly fixed](../bugs/jdbc/copy-manager-bypasses-locks.md): a long import still fails, after 1 s |
| jdbc/02 | Prepared mode: a bulk upsert after a read was 20 times slower | Regression | [Fixed](../bugs/jdbc/prepared-upsert-loses-update.md) |
| jdbc/03 | An unreachable prepared database failed the outcome queries of unrelated transactions | Regression | [Fixed](../bugs/jdbc/prepared-outcome-precedes-visibility.md) |
| jdbc/04 | Node.js: a sorted upsert deadlocked with sorted updates | Regression | [Fixed](../bugs/gateway/node-check-misses-forms-of-java.md) for existing rows |
| jdbc/05 | Node.js: a modification time caused a false conflict | Regression | [Fixed](../bugs/gateway/node-check-misses-forms-of-java.md), by not comparing timestamps |
| jdbc/06 | With Commons DBCP2, the query of the isolation level ran at every borrow | Regression | [Fixed](../bugs/reads/assumed-isolation-level.md) |
| recovery/01 | A recovered group did not ask a group that was added after its backup, so both owned a resource | Base, by reading | [Partly fixed](../bugs/operations/inquiry-omits-added-group.md): not if the restored nodes reach no other node |
| migrations/01 | A migration was refused because a column had the name of another service's table | Regression | [Fixed](../bugs/migrations/equal-name-refuses-migration.md) outside `DO` blocks and routines |
| migrations/02 | A migration was refused because its own `SECURITY DEFINER` trigger named a table that another service also has | Regression | [Fixed](../bugs/migrations/equal-name-refuses-migration.md) |
| migrations/03 | On MariaDB, an account with `SELECT ON *.*` took no lock on a parent row, so an undo left an orphan | 0.4 | [Fixed](../bugs/undo/global-select-hides-parent-table.md) |
| migrations/04 | On MariaDB, a migration is refused if it has grants only on single tables of a database without Quorate | Regression | [Open](../bugs/migrations/copy-from-other-resource.md) |
| migrations/05 | On MariaDB, dynamic SQL that computes its schema is refused, or pauses every service | Regression | [Open](../bugs/migrations/copy-from-other-resource.md) |
| migrations/06 | Replacing a function was refused if another service's trigger had one of the same name | Base | [Fixed](../bugs/migrations/equal-name-refuses-migration.md) |
| migrations/07 | Replacing a function is refused if another service's function calls one of the same name | Base | [Open](../bugs/migrations/equal-name-refuses-migration.md) |
| migrations/08 | The wrapper ran a `DO` block that read another resource's table (found by a fix's new test) | Base | [Fixed](../bugs/migrations/copy-from-other-resource.md) |
| last/01 | A migration kept an undone value of another resource through a view that the same call created | Base | [Fixed](../bugs/migrations/copy-through-view-of-same-call.md) |

## What held

The figures are those that the testers reported.

| Area | Checks without a violation |
|---|---|
| The core | 26,548 recorded transactions with 91 faults and 102 moves; the checker reported 19 of 19 injected defects. 23,671 transactions of a lock load with 56 faults and 5.1 million checks of exclusion. A minority refused 870 begins, each within 943 ms |
| Clients | 12,300 random queries on PostgreSQL, a replica, PgBouncer, MySQL and SQLite, and 1,363 comparisons with jOOQ and `JdbcTemplate`. 11,742 transfers, also across a semi-synchronous MySQL failover, and 4,800 commits with Spring Data JDBC, MyBatis and jOOQ. 38 cases of Knex, Kysely and Drizzle, and 400 requests with Spring Security and Spring Session on Tomcat and Jetty. Their failures are the finds above |
| The operator's tools | An upgrade from 0.4 under load with 6,081 transactions, three restores of a database with 1,607, and 18 runs of `quorate migrate` with 5,545. 83 undos on the other release, 41 resolutions after a dump, and 11 TLS callers of a gateway |
| The wrapper's fixes | The check of the isolation level behind PgBouncer, with 15 forms of JDBC and 3 configurations of the driver, and on new connections |
| The fixes of Spring | 10 forms of futures on 4 executors. The changed tests were read, and were as strict as before |

## Not settled

- The checker reported 13 violations after three forced recoveries. The tester attributed them to three `EXPIRED` orphans that its script had discarded, probably as a result of operator/05. The corrected runbook was not run.
- Transactions that locked in ascending order still had 39 deadlock victims in 6,309, which is a [known issue](../bugs/coordinator/ordered-locks-deadlock.md).
- `recoveredGroupServesWhileAnotherStaysDown` required a timeout that [a fix removed](../bugs/operations/silent-new-owner-shares-locks.md), and was replaced. A second model accepted that.

## Not checked

TypeORM, Sequelize and Kafka; and the operator's tools under partitions, a node's replacement or a rotation of certificates.
