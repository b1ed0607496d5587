# Stale reads in prepared mode

Status: current.

## The problem

A branch's write is invisible from its local commit until its phase two. That has two effects, which release 0.4 documented:

1. A lock of the application ends before the write is visible. With three threads, 90 committed increments under `synchronized` gave a total of 45.
2. If phase two takes longer than the request timeout, `commit()` returns, and a query misses the commit.

## Lost updates

| Option | Verdict |
|---|---|
| Run every branch at REPEATABLE READ | Not built. MySQL would not notice the conflict, and on PostgreSQL every contended `SET quantity = quantity - 1` would fail |
| Make a query wait for the undecided writers of its table | Not built. Transactions that read and then write one table would run one at a time |
| Remember pending writes in the process, and make a query of the same row wait | Not built. It needs no rollback, but covers neither a second instance nor a lock in Redis |
| **Before an update that replaces a value which the application has read, lock the row and compare** | Chosen |

The check needs the shape of two statements, so `RowStatement` parses plain columns of one table, and an update or [an upsert](../../bugs/jdbc/prepared-upsert-loses-update.md) of one table. If its condition is not the primary key, a query with that condition first locks the rows and returns their keys. Anything else is not checked, because refusing it would refuse the SQL for which this mode exists.
So **the fix is partial**, and `LostUpdateTest#laterStatementOfProcedureIsChecked` is expected to fail.

No check can be complete. A branch that reads a value and then calls a procedure with a number sends the same SQL whether the number replaces that value or is added to it. Refusing both would refuse correct debits under any contention. Only [a simple procedure's source](../../bugs/jdbc/prepared-procedure-loses-update.md) tells them apart.

A false refusal would repeat in every retry, so the check refuses only with a proof:

- It compares only columns that the application has taken from the result, and none that is an expression.
- If the branch has written since the read, a trigger may have changed the row. A second connection then tells whether the new value is committed.
- That is no proof if the value that was read was the branch's own, and the branch has restored the committed one. So a read is skipped if the text of a write before it and of one after it may change that column and row (`StatementScope`). Skipping it after any two writes would stop checking an ordinary JPA transaction that inserts before and after. Views, triggers and routines are assumed not to restore a value, because a refusal in that rare case is better than a lost update wherever an audit trigger exists.
- The first version tried `FOR UPDATE` under a savepoint, in case the table is a view that cannot be locked. That error has SQLSTATE 0A000, after which HikariCP closes the connection, so it asks the catalog instead.

With the check, 45 of the 90 increments committed, and the total was 45. Under a row lock in another database, 60 did, and the total was 60. The others failed with SQLSTATE 40001, whereas all 90 commit with undo records.

It costs one round trip per such update, also without a conflict, and one per entry of a batch. Two transactions that replace one value without any lock now conflict too, where the later one used to win: the check cannot tell that from the case above.

### An upsert after an empty result

None of these options works alone. [The fix](../../bugs/jdbc/prepared-upsert-after-empty-result.md) combines them:

| Option | Obstacle |
|---|---|
| Lock the absent row before the upsert | PostgreSQL neither sees nor waits for the other branch's prepared insert. MySQL takes a gap lock, so first inserts of different keys would deadlock |
| Use the upsert's update count | PostgreSQL always reports 1. Connector/J reports 1 also for an unchanged row, which is the result of two first increments |
| After the upsert, ask a second connection whether the row is committed | It would work, but every uncontended first insert would borrow a second connection, which can exhaust a pool whose size is unknown |

## A query after a reported commit

An instance that cannot reach the coordinator sees the same prepared transaction whether it is undecided or reported as committed. So either the commit or the query must give way:

| Option | Verdict |
|---|---|
| Report no commit until it is visible | Built and removed. The stale query no longer occurred. But every commit with a stopped participant then failed as an unknown outcome, although the outcome was known, and two scenarios that restore a stopped service's database could not run. A caller that repeats such a request pays twice |
| Fail queries while a branch has been prepared for almost the request timeout, unless the coordinator confirms that it is undecided | Not built. The database does not show which rows a branch has written, and MySQL not even the tables. So an outage of the coordinator would stop the queries of whole tables or databases |
| Wait in the commit without a limit | Not built. A parked branch or a stopped service would hold the caller's thread until an operator acts |
| **Fail the commit with a result of its own, which says that it has committed** | Chosen. It affects only the transactions that were between their prepare and their phase two, where a wait in the reader would affect all queries |

`CommitNotVisibleException` differs from the first option in two ways. It states the outcome, and a repeated `commit()` waits again. It extends `OutcomeUnknownException` on purpose: every handler of that, in Spring and in applications of 0.4, already avoids a second execution and a report of failure.
A sibling class would have reached their handlers for `QuorateException`, which may retry.

The home group keeps only a status for a finished transaction, so `queryOutcome`, a repeated business key and a participant's callback do not learn which resources to wait for:

| Option | Verdict |
|---|---|
| Store the prepared resources with each outcome | Not built. It is the only complete fix, but changes the log, the snapshots and the memory of each retained outcome |
| Ask the leaders of all resources that the client has seen in receipts | Not built. That request needs the transaction's signature, which an outcome query lacks, and a new instance has seen no receipt |
| Answer UNDECIDED until the commit is visible | Not built. It would contradict another client's earlier COMMITTED |
| **Wait for what the client knows: its own commits, and its own databases** | [Chosen](../../bugs/jdbc/prepared-outcome-precedes-visibility.md). It needs no change of the protocol |

## The check in Node.js

`pg` reports the table and the column number of each result column, so the SDK needs no parser for a query's columns. It locks the rows with the update's own `WHERE` clause, and matches them with earlier reads by a unique key from the catalog. So it also covers any condition, aliases and upserts.

| Difference from Java | Reason |
|---|---|
| The row's `xmin` tells whether the change is the branch's own | A second connection could exhaust a pool whose size the SDK does not know. A row that the branch wrote after the other commit is checked only if [no own write can explain the change](../../bugs/gateway/node-check-misses-forms-of-java.md) |
| Only the latest read counts | The supported libraries keep no entities |
| Every returned column counts as read | A row is a plain object |
| The catalog is queried for each such update | A cache would have to follow `search_path`. It costs a second round trip |
