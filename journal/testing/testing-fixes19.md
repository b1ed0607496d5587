# fixes19: the starter's changes from c552c87f to b6717aaa, on Boot 3.5.16 and 4.2.1

A model ran these tests.

| Find | Severity | Regression | Result |
|---|---|---|---|
| 01 | wrong answer | 2547ee28 | On MySQL every replica pool now counts as read-only, so `CALL` passes the guard. A write survives the rollback, or later requests read an old snapshot |
| 02 | wrong answer | no | clients6/07 remains below `QuorateDataSource.wrap`, or below a decorator that does not delegate `isWrapperFor` |
| 03 | wrong answer | no | A replica write survives through `ResultSet.insertRow` (PostgreSQL, autocommit), or after `SET SESSION TRANSACTION READ WRITE` (MariaDB, MySQL) |
| 04 | needless failure | 2547ee28 | A pooled session stays read-only after a close with an open stream, or through `Statement.getConnection` |
| 05 | needless failure | 2547ee28 | A PostgreSQL autocommit replica read fails with 0A000 after `ADD COLUMN` |
| 06 | needless failure | no | A buffering factory around `template.getRequestFactory()` rolls back every call |
| 07 | needless failure | 2f179ec4 | Quorate bypasses a schema or credentials wrapper above a transaction-aware proxy, and the startup fails |

Each showed on both Boot versions, and each control passes.

**What held**
- The scripts of clients6/02 and 07 exit with 0 on both versions. A service without HTTP clients still starts without `participant-hosts`.
- Transaction-aware proxies: 355 of 372 requests. 6 are find 02. 11 fail with a closed connection (a lazy proxy around that proxy, JPA, two local transactions), as at c552c87f.
- 500 concurrent rollbacks below a schema wrapper left no row.
- Template builders: 136 of 144 requests; the others are find 06.
- Futures, 30 requests: a completion by the transaction's own thread or task gave 500 in 12 of 12.
- Replicas: 108 statement sequences on three databases, compared with c552c87f; the finds above come from them.

**Changed tests, by reading: each is at least as strict as before**
- `LifecycleTest.unwrappedReplicaRefusesSelectInto` and `SharedResultTest.transactionThatWaitsBehindSlowStageDoesNotDecideTheResult` lose `@ExpectedToFail`: stricter.
- `assertWaiterDoesNotDecideResult`, also used by `transactionThatOnlyWaitsForFutureDoesNotDecideTheResult`: the same assertion and timeouts. `addCompleterStage` forces the interleaving that the tests could miss.
- `futureThatOwnTaskCompletesBehindSlowStageFollowsTheOutcome`: the old case and assertion remain, and a stage case is added: stricter.

**Observations without a script of their own**
- A reading stage that the waiting thread runs behind a slow stage now gives 200 with the undone value; c552c87f gave 500. A fast stage gave 200 before too (known issue).
- With `client_min_messages=error`, SQL `BEGIN ISOLATION LEVEL REPEATABLE READ` on a PostgreSQL replica is committed at once, so reads run at READ COMMITTED. A regression, seen once.
- New and undocumented refusals: `SELECT ... FOR UPDATE` on a replica, a final `RestTemplateBuilder` subclass, and a transaction-aware proxy around a router of pools that are not beans.
- The README still lists the fixed `SELECT ... INTO` issue. No document or CHANGELOG entry mentions the startup refusal of b6717aaa.

**Not tried:** node faults, PgBouncer, a driver's reconnect during a read-only session, real p6spy or datasource-proxy decorators, and Flyway through the new guard.
