# What further testers of 0.5 found

Six more models tested the real system. Three tested 8f370e5d: the core, the clients and the operator's tools. Three tested the fixes that followed, which they had not written, and one of them then fixed its own finds.
The load average was 50 to 75 on 8 processors, so no time bounds were judged. The scripts are not in the repository.

## Finds

Of 26 finds, 17 are fixed, 6 partly and 3 not. Eleven are regressions of these fixes, and what remains of a find is in the [known issues](../../docs/reference/known-issues.md).

| Find | State |
|---|---|
| After a rollback to a savepoint on InnoDB, a query returned an undone write, and an insert stored it | [Fixed](../bugs/reads/valid-keys-outlast-snapshot.md) |
| The same query returned one after a `Blob` of the previous transaction | [Fixed](../bugs/reads/valid-keys-outlast-snapshot.md) |
| A report that began during a failover showed half of a transaction | [Fixed](../bugs/reads/outage-forgets-related-keys.md) |
| A result's metadata left an old snapshot on a pooled connection | [Fixed](../bugs/jdbc/metadata-query-opens-transaction.md) |
| A borrower lowered the isolation level unnoticed, and the next one read an undecided write | [Fixed](../bugs/reads/hidden-isolation-change.md) for those nine forms |
| A PostgreSQL procedure committed such a change, and then failed | [Fixed](../bugs/reads/hidden-isolation-change.md) |
| A MariaDB procedure leaves the level of the next transaction to the next borrower | [Open](../bugs/reads/hidden-isolation-change.md) |
| A write on an unwrapped connection that was kept across a commit survived a rollback | [Open](../bugs/jdbc/unwrapped-connection-after-commit.md) |
| Node.js: updates were lost after other lock clauses, and with some types and queries; `connect(callback)` hung | Partly fixed: not for those types and queries |
| Prepared mode: a procedure's upsert after an empty result loses an update | [Open](../bugs/jdbc/prepared-procedure-loses-update.md) |
| A migration's call changed the meaning of its own names, and kept an undone value | [Partly fixed](../bugs/migrations/copy-after-change-in-same-call.md): not for a domain's default |
| That fix took a view's column `owner` for `OWNER TO` | [Fixed](../bugs/migrations/owner-column-in-altered-view.md) |
| A migration kept an undone value through `crosstab` or `query_to_xml` | [Fixed](../bugs/migrations/query-in-string-argument.md) |
| The guide's backfill never returned beside inserts | Fixed in the guide |
| The guide understated what a backfill of a table with a foreign key blocks | Fixed in the guide |
| Regression: the 66th query of a transaction failed during an outage | [Fixed](../bugs/reads/outage-forgets-related-keys.md) |
| Regression: a report with a `NESTED` step starved beside writers | [Partly fixed](../bugs/reads/valid-keys-outlast-snapshot.md): not if only queries without rows precede the savepoint |
| Regression: a view over `crosstab` in the same call kept an undone value | Fixed |
| Five regressions of the checks for lost updates: four false conflicts, and an error that escaped a procedure's handler | Fixed |
| Three more of them: quadratic CPU of empty locking queries, and MySQL's warnings and `ROW_COUNT()` after an upsert and in a procedure | Partly fixed |

The migration fix also has a cost that is not counted above. Of 57 ordinary scripts beside a long unrelated writer, seven now wait for it, and one is refused.

## What held

The figures are those that the testers reported.

| Area | Checks without a violation |
|---|---|
| The core, at 8f370e5d | 46,907 recorded transactions with 246 faults of 39 kinds and 155 moves or new groups, in both modes. The checker reported 21 of 21 corrupted histories, and 45 violations with a database's guard disabled. 13 of 7,502 begins took over 2 s, all after `OVERLOADED` |
| Clients | About 14,600 transfers and 3,600 reports on three servers, with replica lag and 34 restarts of a database. 156 correct programs with wrapped tasks |
| The migration guide under load | 9,182 transactions beside Flyway and Liquibase on PostgreSQL and MariaDB, and 1,864 after the fix. Flyway had the setting that the guide names |
| Recovery | The runbook for a lost majority in 5 runs with 3,075 transactions. Three restores and three replacements of a node under 61 partitions, with 4,564 |
| The fixes of reads | 152 forms of savepoints, 36 repeated outages, 88 late calls for metadata, and 208 correct programs with unchanged output |
| Prepared mode's new checks | 348 cases in Java, 50 in Node.js, 14 with Hibernate, and 1,080 contended increments |

## Not settled

- The balances of one load were off by one transfer. Its checker did not track local commits with an unknown outcome, which is the inferred cause. A second run tracked them, and balanced.
- In prepared mode on MySQL, `addBatch` once threw the driver's `NullPointerException`, probably after the branch's timeout had closed the statement. No data was affected.
- TypeORM and Sequelize worked only through the tester's adapters, and Sequelize's `findOrCreate` was refused.
- No new tester has tried the corrections of the regressions in prepared mode and migrations, the fix for PostgreSQL's failed procedure, or the refusal of a null id in a key's lookup.
