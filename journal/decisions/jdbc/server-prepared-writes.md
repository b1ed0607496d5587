# MySQL keeps the SQL of frequent updates prepared

Status: current.

**Problem.** The Spring checkout took 1.88 times the bare CPU on MySQL, and the goal is 1.7. Connector/J sends every statement as text by default, so the server
parses the query for the before image and the confined update each time. The driver also tokenizes both again, which was 2.9% of the services' CPU.

## Roofline

A JDBC program sent the stock branch's SQL in 14 variants, shuffled in each of 211 rounds. Each variant had six sessions, whose CPU came from `/proc/PID/task/TID/schedstat`.
MySQL 9.6 ran with fsync on, over loopback, on a shared machine. The figures are µs per branch of three updates, without phase two and background threads. They are from one run.

| Variant | CPU | Gain |
|---|---|---|
| The bare driver | 1,324 | |
| The wrapper's SQL, as before | 2,491 | |
| The query prepared on the server | 2,343 | 148 |
| **The query and the update prepared** | 2,154 | 337 |
| The two procedure calls too | 2,095 | 396 |
| **The update names only the row's key** | 2,397 | 94 |
| The query selects five plain values | 2,326 | 165 |
| The query omits the collation weight | 2,525 | None |
| No query at all, which no undo permits | 1,762 | 729 |
| No namespace check; `SET autocommit = 0` instead of the first procedure; no first statement | 2,419; 2,348; 2,228 | 72; 143; 263 |
| A commit procedure without any check | 2,307 | 184 |

## Decision

[An earlier entry](../../measurements/database-cost.md) rejected preparing on the server for two reasons, and [another](../../measurements/spring-checkout-bottleneck.md) a statement cache for two more.

| Objection | Answer |
|---|---|
| Bound values follow other rules than literals | `TypedOperands` accepts only comparisons and assignments of a column with a value of its type: an exact number in its range, printable ASCII text, or NULL. An update that may overflow is sent as text |
| It spends `max_prepared_stmt_count` | A statement is prepared at its fifth execution on a connection. All connections that the server accepts can together take half of the limit. An explicit `useServerPrepStmts=false` turns it off |
| The statements bypass the pool | They run only inside a transaction, whose rollback shows the pool a lost connection. Any handle but HikariCP's may observe statements, and keeps the old path |
| The current database may change | The key of a statement has its resolved table, and it is prepared again if the driver's database has changed |

A statement is used only after the table's probe has passed in the transaction, because Connector/J cannot read the result of a prepared query whose columns have changed.

Such a typed predicate cannot raise a warning. So the update of one row no longer repeats it, on MariaDB too. A statement with an index hint keeps the predicate, because its key alone could cause a scan.

## Not built

| Option | Reason |
|---|---|
| Preparing the procedure calls | It gains 59 µs, and a prepared `DATABASE()` would not see a changed namespace |
| Deferring the three updates, and merging them into one at the commit | Their errors would move to the commit, and every other statement would have to send them first |
| Returning the row's key through `LAST_INSERT_ID(id)`, and reading all images once | The former `ON UPDATE` time would be lost |

**Tests.** `ServerPreparedWriteTest`. The other server tests put a proxy around the pool, and so send text. Eighteen of their classes ran once with that condition removed and a threshold of 1.
That found one failure: Connector/J cannot read a `VECTOR` in the binary protocol, so such a table keeps the text.

## A second attempt at the procedures

The call of `quorate_commit_write` was prepared in commit 3e56abb1, and is text again. The server shows a prepared call with its binary payload expanded, and every query of
`information_schema.processlist` then fails with "Cannot convert string", the wrapper's search for stalled blockers included. `MigrationOverlapTest` found that when it ran once with every statement prepared.

The same kind of JDBC program gave these gains in µs per branch, of 1,646 in MySQL (bare: 1,292) and 761 in the client, which ran without its optimizing compiler. They are from one run, and differences under 50 are noise.

| Variant | MySQL | Client |
|---|---|---|
| The commit's call prepared | 18 | 77 |
| `SET autocommit = 0` instead of the first procedure, without a probe | 7 | 0 |
| A commit procedure with five statements fewer | 18 | 0 |
| The query names its columns instead of `*` | None | 0 |
| One update for the three rows | 188 | 131 |

Removing a statement mostly moves its cache misses to the next one, so the procedures stay as they are.
