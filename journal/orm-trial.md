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
| 14 | `ROW_COUNT()` inside an `INSERT` on MySQL | 1 instead of the driver's -1 | Fixed; see [session-transparency.md](session-transparency.md) |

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
