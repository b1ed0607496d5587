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
| 7 | MyBatis optimistic locking on an undeclared `version`, with the read in autocommit mode | The undo reissued the number | Open without the starter. The starter infers the column; its final form was not checked |
| 8 | One thread: a credit commits, then an unversioned entity is loaded and saved in one local transaction | The credit was lost | Fixed |
| 9 | Read a reservable balance, pay it out and delete the row | Missed a committed credit, or counted an undone debit | Fixed |
| 10 | One thread: a `catch` block calls `findById` and `save` on an unversioned entity after the rollback, in separate local transactions | The read precedes the undo, and the rolled-back debit survives: 4 of 30 with JPA, 5 of 5 with JDBC | Fixed for the thread and databases of the initiator; checked with JDBC. The fix does not cover a call to another service |
| 11 | `UPDATE device SET version = ? WHERE version = ?` from 3 to 4, rolled back | The inference takes a business value for a version, and leaves 5 | Fixed without the starter; not checked with it |
| 12 | As 7, if the undone write precedes the instance's first optimistic update, or with `SET revision = ? WHERE revision = ?` | The undo reissues the number | Not checked again; presumed open |
| 13 | One thread: a credit commits, and the next transaction spends it | No row matches, or 23514 | Fixed |
| 14 | `ROW_COUNT()` inside an `INSERT` on MySQL | 1 instead of the driver's -1 | Open |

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
