# A query trusts an isolation level that its session does not have

**Found by** a model that tested the real system. Release 0.4 has only the third form.

**Symptom.** A transaction's second query returned a write that was undone.

**Cause.** Under REPEATABLE READ, a later query ignores the writers that followed the first one. Under READ COMMITTED, each query gets a new position. Both are wrong under the other level.

| Form | Fix |
|---|---|
| The pool's level differs from the one that was read at startup, after `SET GLOBAL` or because the driver caches it | `IsolationCheck` asks the server once for each physical connection. After a difference, the instance treats every level as unknown |
| Behind PgBouncer, a transaction that has set REPEATABLE READ gets a server session at READ COMMITTED | An instance behind a pooler treats every level as unknown once it has used a higher one |
| Behind PgBouncer, a transaction at READ COMMITTED gets a session that was left at REPEATABLE READ | The same. Another client may have left it, so behind a pooler `SHOW transaction_isolation` also travels with each transaction's first statement |

**Test.** `DefaultIsolationTest` and `PooledIsolationTest`.

**Cost.** One query for each new physical connection, and behind a pooler one statement without a round trip for each transaction. With unknown levels, an instance replays more transactions and needs more round trips, as after `SET TRANSACTION` in SQL, until it restarts.

**Rejected, on paper.** Treating every level behind a pooler as unknown would slow every checkout there. `SET TRANSACTION` at each begin must precede the wrapper's leading queries, and a round trip of its own ends with a query, which takes the snapshot early.
