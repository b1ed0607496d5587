# A branch that only locks rows commits an undo record

Status: current.

**Problem.** A migration waits for undo records. A transaction that had locked a row with `FOR UPDATE` had none, so the migration changed the row, and the transaction overwrote it
([capture-01](../../bugs/migrations/capture-01-write-lost-under-lock.md)).

All options were judged on paper.

| Option | Verdict |
|---|---|
| The migration asks the coordinator for lock holders | Rejected. The command and Flyway's own account have no connection to the cluster, and the answer would be outdated at once |
| The migration raises a counter, which the later write compares | Rejected. The lock and the write can be in different calls and instances, or even in different databases |
| The instance holds an advisory lock for each such transaction | Rejected. It ends with the instance, while the transaction continues |
| **The branch's record names the locked table** | Chosen. It is durable, and every existing wait and the fence cover it without a change |

The mark is a `ColumnTypes` change of a column `~lock`, which earlier releases ignore. It is written for a locking read, for `lockRows`, and for an update that matched rows without changing them.
A table that the branch or an earlier one of its call has written needs none, so a checkout that locks and then updates a row in one local transaction costs nothing more.

A branch that only locks now votes `PREPARED`, and costs an insert, a durable commit and a deletion in phase two.

A local rollback keeps the global locks, so it commits the record too ([upgrade-04](../../bugs/migrations/upgrade-04-lock-after-local-rollback.md)). These options were judged on paper.

| Option at a local rollback | Verdict |
|---|---|
| Fail the global transaction | Rejected. Closing a connection after a query is ordinary use |
| Roll back, and then insert the record | Rejected. A migration that waits for the row can finish between the two |
| Insert it on a second connection first | Rejected. It can exhaust the pool, and SQLite has one writer |
| Commit instead, if the transaction has only queried and locked. Otherwise roll back, replay the queries and locks, and commit | Chosen at first, and kept for SQLite, which has no stored code. On a server it [committed a function's write, and needed a replay](../../bugs/migrations/local-rollback-commits-write.md) |
| The same, with a flag for queries that have side effects | Rejected. A locking read can call such a function itself, and each missed side effect would be committed |
| **Read the locked rows, roll back, read them again, and commit the record if they are equal** | Chosen. The record's transaction runs none of the application's SQL |

A failed statement or a savepoint may have freed row locks before the rollback. If the transaction can be replayed, it therefore first repeats and compares its queries, and that replay is rolled back too.
The branch keeps only the keys of its locked rows until then. Reading their images with the lock would cost every checkout a query.
