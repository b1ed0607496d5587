# An independent trial with ordinary ORM code

The release lost money under ordinary Spring and JDBC code. After read validation was built, a model that wrote none of the
product tried to get a wrong result with programs of its own, which are not in the repository. It used `quorate dev` with three
nodes, and PostgreSQL, MariaDB and MySQL with their own drivers, on commits from 0ceb50a on. The 32 cores were shared, at load
averages of 25 to 80, so no count here is a measure of speed.

## Method and what held

| Part | Method | Result |
|---|---|---|
| Shop | Two Spring Boot 3.5 processes, Feign and `RestClient`. Six clients on six accounts for 3 to 5 s per style; a quarter of the requests are local writes, and a quarter of the transfers roll back. Each balance, operation row and event is audited against the replies | 26 of 28 styles exact; the others are findings 1 and 7 |
| Faults | Five styles for 16 s each on each database, each with a killed service. The nodes were killed in turn, 13 times | Exact |
| Read keys | 18 undecided writes against 107 to 117 queries. If a write changes a result, a global and a local transaction read it and then write | None of 2,760 committed an undone value |
| Spring | 31 scenarios on PostgreSQL: asynchronous handlers, streamed responses, events, swallowed failures, a remote read of an undone value | Right |
| Header | Each character of a live header changed, and each prefix | No row survived. Some variants joined and rolled the transaction back; they were not itemized, and the remaining time is not signed |
| SQL | 193 scripted cases | The findings below |
| Identity | A second database of one name. On PostgreSQL also a dump, a physical copy, a replica, an asynchronous standby and a former primary | Refused at startup |
| Phase two | A half-open connection, a closed pool, a database crash. On PostgreSQL also a synchronous failover and PgBouncer | Undone within 2.5 s of a database being available; no leaked setting |
| Upgrade | A cluster and three databases of dbde1d7, with an undecided transaction, a pending undo, a pending credit and a parked conflict | Exact, with locks kept |
| Released example | Its order and wallet services on the new starter | Fail at startup with the upgrade step |

The styles cover `@Version`, dirty-column locking, derived and JPQL queries, fetch joins, cascades, element collections, joined
inheritance, pessimistic locks, open-in-view, `@Retryable`, `@Async`, MyBatis, `JdbcTemplate` and reservable columns. As a control, all
ran on bare PostgreSQL and MySQL. They were exact, except entity saves mixed with additions that omit the version, which only the wrapper protects.

## Wrong results

| | Input | Result | State |
|---|---|---|---|
| 1 | Insert, `SELECT LAST_INSERT_ID()` or `lastval()` as in MyBatis's `<selectKey>`, then a write that waits | The replay gave the row another id than its children | Fixed; 40001 on PostgreSQL |
| 2 | A replay after `GET_LOCK`, `pg_advisory_lock`, `@n := @n + 1` or a MyISAM insert | The effect was doubled | Fixed by 40001 |
| 3 | `SET @c = (SELECT ...)`, `SET @x = writing_function()` | An undone value committed; a parked undo | Fixed |
| 4 | `CREATE TABLE ... AS SELECT` | Copied an undone value | Fixed |
| 5 | A deferred credit with `version = version + 1`, then an optimistic save | The credit was lost | Fixed |
| 6 | A debit with `frozen = frozen + 30`, and a writer that reads `frozen` | An undone value committed | Fixed |
| 7 | MyBatis optimistic locking on an undeclared `version`, with the read in autocommit mode | The undo reissued the number | Open without the starter. Exact with the starter, which infers the column |
| 8 | One thread: a credit commits, then an unversioned entity is loaded and saved in one local transaction | The credit was lost | Fixed |
| 9 | Read a reservable balance, pay it out and delete the row | Missed a committed credit, or counted an undone debit | Fixed |
| 10 | One thread: a `catch` block calls `findById` and `save` on an unversioned entity after the rollback, in separate local transactions | The read precedes the undo, and the rolled-back debit survives: 4 of 30 with JPA, 5 of 5 with JDBC | Fixed for the thread and databases of the initiator; checked with JDBC. The fix does not cover a call to another service |
| 11 | `UPDATE device SET version = ? WHERE version = ?` from 3 to 4, rolled back | The inference takes a business value for a version, and leaves 5 | Fixed |
| 12 | As 7, if the undone write precedes the instance's first optimistic update, or with `SET revision = ? WHERE revision = ?` | The undo reissues the number | Open, also with the starter |
| 13 | One thread: a credit commits, and the next transaction spends it | No row matches, or 23514 | Fixed |
| 14 | `ROW_COUNT()` inside an `INSERT` on MySQL | 1 instead of the driver's -1 | Fixed; see [session-transparency.md](../decisions/jdbc/session-transparency.md) |

## Needless failures

| Input | Result | State |
|---|---|---|
| PostgreSQL: insert a child, then update its parent, which is Hibernate's flush order | Deadlocks that the bare database lacks; 28 commits in 4 s against about 140 for similar styles | Fixed |
| The `catch` block of 10 in one local transaction | 40001; 30 of 30 on MySQL | Fixed |
| `find`, then `refresh` with a pessimistic lock | 40001 in 11% on PostgreSQL and 35% on MySQL; none when bare | Not checked again |
| A `NOT_SUPPORTED` method reads its suspended transaction's row and writes an audit row | Waits 10 s for its caller, and fails | Not checked again |
| PostgreSQL: `currval` in an insert, after `nextval` | 40001 without a conflict | Not checked again |
| An element collection without a key | Refused | Fixed |
| An upgrade with `skipTableCreation()` | The changelog had no step for `quorate_checkpoint` | Fixed |

## Lessons

The first guess was that the SQL analysis would miss a read key. No query did. The wrong results came from two other places: session
state that a replay does not restore, and the interval between a decision and its phase two. That interval needs no second client,
because the thread that learns the outcome is the likeliest next reader of the row. Concurrent load found only two of the
fourteen; the others took short scripts, most of them aimed by reading the source.

Not tried: SQLite, Spring Boot 4, gRPC, try-confirm-cancel, replication of MariaDB and MySQL, and a rolling upgrade with mixed versions.

## Second trial, after the speed work

Another model that wrote none of the product checked e6ddb54, where a branch asks for some locks only before its local commit and
PostgreSQL's capture is rewritten. It used the same three databases, on shared cores at load averages of 20 to 40.

| Part | Method | Result |
|---|---|---|
| Shop | 25 styles for 4 s on each database, with MyBatis on an undeclared `version` | 75 of 75 audits exact; 11,154 of 17,910 requests committed |
| Header | Each character of the id and the signature changed, and each prefix of either: 132 requests per database | All got 400 or 403 and wrote nothing, and the transaction committed. A correctly signed header with a remaining time of 0 rolls it back, which would explain the first trial's result |
| Deferred locks | 35 new cases. Most write by a secondary key beside an undecided write, which is undone before or during the commit | 34 right; finding 15 |
| Capture | 13 new rollbacks, most of repeated writes of a row with an `ON UPDATE` time | Exact |
| Earlier scripts | 98 cases, without the starter | 84 pass. Ten get 40001 for session state that a replay cannot restore, and four are findings 7 and 12 |
| Cases that fail on the release | 55 cases | 44 pass; see below |

| | Input | Result on e6ddb54 |
|---|---|---|
| 12 | With the starter: an undeclared `revision` or `lock_no`, or a `version` that the instance has not yet seen compared | A stale save matches, and leaves 65 instead of 99 |
| 15 | A savepoint, `UPDATE ... WHERE code = 11 AND qty >= 400` that matches only because of an undecided write, and a rollback to the savepoint. That write is undone, and the branch inserts a row | It commits. A matched row has no read key, because its global lock is to be confirmed under its database lock, which the rollback releases |
| 16 | A rollback of 20,000 rows on PostgreSQL, through a proxy that adds 1 ms | Exact after 37.6 s, at one round trip per row. An unrelated undo of one row waited 36.6 s for it |

| Failing case | Reason |
|---|---|
| `updated-at-trigger`, `updated-at-trigger-declared-safe` | The undo fires the trigger, so `updated_at` keeps a new time |
| `id-procedure`, `updatable-view`, `temporary-table`, `data-modifying-with`, `exclusion-constraint` | Refused in a global transaction |
| `keyless-sequence-table-excluded` | A write to an excluded table is refused in a global transaction |
| `caught-duplicate-autocommit`, `local-rollback-then-retry` | A failed branch rolls the transaction back |
| `large-predicate-update` | The undo of 40,000 rows exceeded the case's 10 s in five of six runs. In a separate program it was exact after 3.4 to 7.7 s. See finding 16 |

The first guess was that a later query or subquery would expose an unconfirmed row. None did. Finding 15 came from asking what
else releases a database lock before the commit. Faults, upgrades and PgBouncer were not tried again.

Finding 15 is fixed in 9e69ca6: on all three databases the update now waits and matches no row. `SAVEPOINT` as SQL text is refused
in a branch. Findings 12 and 16 are open.

After the trial, 9a7df2d batched an undo's consecutive writes. The 40,000-row undo then finished within 10 s on PostgreSQL and MariaDB in two of two
runs, and on MySQL in one of two. It was not measured again with added latency.

## Third trial: other frameworks, gRPC and replication

A third model that wrote none of the product started at 8fcaac9, followed the speed work by reading its changes, and repeated
everything on a78d127. It used three TLS nodes from the release archive and the same three databases, on shared cores at load averages
of 5 to 66. Its services use Spring Boot 4.2, Hibernate 7, Spring Data JDBC, jOOQ, MyBatis, gRPC and try-confirm-cancel, with
JDBC batching and rewritten batches. The programs are not in the repository.

| Part | Method | Result on a78d127 |
|---|---|---|
| New services | 22 styles for 2 s on each database, and 6 through PgBouncer. Balances, operation rows and the provider's events are audited | 72 of 72 audits exact, with 2,342 commits. One had no commit, because MariaDB's driver returns one key for a multi-row insert |
| The first trial's shop | 25 styles for 2 s on each database | 73 of 75 exact. One is finding 27. In the other, an earlier scenario had changed the email that the style selects by; it was exact without that scenario |
| Spring | 45 new scenarios and the first trial's, on PostgreSQL | Right |
| Hot rows | 24 threads in two instances: combined debits, credits, upsert batches and three branches on one row, also with timeouts, interrupts, racing aborts and killed connections | 15 of 15 exact |
| SQL | 57 new cases, most aimed at batches and deferred locks, and 30 random scripts against the bare driver | 86 pass. One stored a balance before a committed credit was applied, as the manual allows |
| Earlier scripts | 241 cases, with their version columns declared | 231 pass. Ten get 40001 for session state, as before |
| Cases that fail on the release | 55 cases | 46 pass. The others are those of the second trial, without `keyless-sequence-table-excluded` and `large-predicate-update` |
| Migrations | 7 schema changes against 4 writes with warm plans, in 6 configurations | 168 of 168 undone exactly, or refused for a new trigger |
| MariaDB and MySQL replication | An asynchronous standby, a writable replica, a former primary, an outdated server, half-open connections, a switchover, a semi-synchronous failover | The first four are refused. The others are undone within 5.4 s |
| Upgrade from dbde1d7 | As in the first trial | Exact on all three databases, with locks kept |

| | Input | Result | State |
|---|---|---|---|
| 17 | Load, and save in a later local transaction: a Spring Data JDBC root whose only column is its version, or a version named `etag` or `rec_version` | The inference missed the column, and money was lost within 2.5 s | Fixed; the inference is replaced by [declarations](../decisions/undo/version-columns.md) |
| 18 | A document's `version = version + 1`, which points to a history row, is rolled back | The inference left 3 instead of 1 | The same |
| 19 | A `@Transactional` gRPC handler changes an entity and calls `onCompleted` | The response preceded the flush: 20 transfers committed, and 11 credits were lost | Fixed, also for HTTP |
| 20 | A `NOT_SUPPORTED` method or a try runs a query inside its caller's `@Transactional` | It flushed the caller's entity as a local write, which survived the rollback | Fixed |
| 21 | With open-in-view, an inner global transaction rolls back | It detached the outer one's entities, whose later changes were lost | Fixed |
| 22 | After the first fix of 20, an entity is passed to or from a `NOT_SUPPORTED` method | Its change was lost | Fixed by a rollback |
| 23 | A `BigDecimal` in a `Map<String, Object>` of an action's request | `confirm` got a rounded `Double` | Fixed by a refusal |
| 24 | MySQL with only an asynchronous replica, and an account without `PROCESS` | Accepted | Fixed |
| 25 | A local autocommit batch on MySQL with one duplicate key | The driver keeps the other rows; the wrapper kept none | Fixed |
| 26 | A debit of zero on MariaDB | `IllegalStateException` | Fixed |
| 27 | MySQL, REPEATABLE READ: `FOR UPDATE` on a parent, a plain read of a balance, and its overwrite | A committed credit was lost. Also on dbde1d7 | Fixed in cee1272 |

| Needless failure | Result | State |
|---|---|---|
| PostgreSQL, REPEATABLE READ: a write after a column was added, dropped or renamed | "cached plan must not change result type" in 10 of 28 cases | Fixed |
| MariaDB, MySQL: an upsert of a contended text key | 40001, because the count of its replay differed | Fixed |
| MariaDB, MySQL, REPEATABLE READ: eight threads upsert 400 distinct ascending keys | InnoDB deadlocks: 287 and 318 outside a global transaction, 105 and 129 in one. None when bare, or in a global transaction under READ COMMITTED. dbde1d7 had 263 and 285, and 18 and 27 | Open, and in the manual |

Finding 27 appeared once, in 64 commits, and not in over 10,000 further ones. Three guesses did not reproduce it: a cold cache,
flushed tables, and schema changes under load. The server's general log did. A query of `information_schema` starts InnoDB's
snapshot. If the cached definitions expired while a locking read waited for its global lock, the wrapper loaded them in the new
transaction, before the row lock. The log showed that before 4 of about 2,500 locking reads, and a script with that timing loses the update
every time. A rerun until the audit passed would have hidden it.

On 6c76a00, with that fix, every part of the first table ran again: all 162 audits were exact, the 87 new cases passed, and the other
results were the same. Six more audits, each with a killed service while the nodes were killed in turn, were exact. So were four on 46ee3a9.

A control that should have failed then passed. It showed that 21 further cases for MariaDB and MySQL had an invalid product selector,
and that the runner counts a case that runs nowhere as passed. On 46ee3a9, 12 of them pass. These are the other nine:

| | Input | Result | On dbde1d7 | State |
|---|---|---|---|---|
| 28 | REPEATABLE READ, in a branch: `SELECT NOW()`, then as 27 with a lock by a text key | The update is lost. By reading, the preliminary read takes the snapshot | Fails too | Fixed; checked only by its author |
| 29 | As 27, after a debit that matches no row, or with a locking read of a reservable table after a debit | The update is lost | Two of the three cases pass | Open, and in the manual |
| 30 | MariaDB's driver: `LAST_INSERT_ID()` in or after a batch of inserts | The driver stores 1, 1, 1, 1, and the wrapper 1, 2, 3, 4 | Fails too | Open |
| 31 | MySQL's driver, rewritten batches: inserts after `SET auto_increment_increment`, or whose ids mix 0, `'0'` and `NULL` | Refused with 0A000; a local write gets other ids | The first passes | Open |

The first guess was that the new batches and combined debits would hold most wrong results. Neither lost a write. Findings 19 to 22 came from
asking when an ORM sends a write that the application has already made, which no test at the JDBC level can see.

Not tried: SQLite, a rolling upgrade with mixed versions, and a commit request from another client than the initiator.
