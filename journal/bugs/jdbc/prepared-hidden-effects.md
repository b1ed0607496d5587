# Effects that a statement's text does not show escaped the branch

**Found by** a model, reading the code. Tests then reproduced each.

**Symptom.** A function's notification in a branch without writes was sent before the decision. A write to a MyISAM table of another schema survived a rollback. A local rollback dropped a view's write, and the global transaction committed. In Node.js, two clients both held an advisory lock that a function had taken.

**Cause.** The scanners see only keywords and names.

**Fix.** Each case asks the server.

| Case | Mechanism | Rejected |
|---|---|---|
| Notification, advisory lock | A recursive query reads the sources of the called functions. A branch that may notify is prepared, which PostgreSQL refuses if it has | Preparing after every unknown function would refuse the second call of services that only read. Ending with `ROLLBACK` would lose the notification silently |
| MySQL's engine | `SHOW CREATE TABLE` precedes the write, once in 10 s for each table | Warning 1196 and session state tracking report the write after it has happened |
| A view's write | On PostgreSQL, the rollback of a local transaction with only plain queries checks for a transaction id | |

**Tests.** `HiddenEffectTest`, and the scenarios with `announce_parcel`, `new_entry` and `lock_wallet` in `conformance.test.ts`.

**Cost.** One round trip for such a rollback, and for each MySQL table every 10 s. In Node.js, one for each distinct set of unknown functions of a client, and one at the end of a branch that has called any and has not written. A view with `FOR UPDATE` counts as a write.

**Open.** A row lock also assigns a transaction id, and an aborted transaction answers no query, so these hide a view's write. MySQL has no unprivileged check.

These tests of `HiddenEffectTest` are expected to fail. A second reading found no small fix for them, and built none:

| Test | Possible fix, and its obstacle |
|---|---|
| `nonTransactionalWriteOfTriggerEndsWithRollback` | Repeating the startup's check would narrow the window for the default schema, but one new table would then stop all writes |
| `branchWhoseViewNotifiesIsNotCommittedEarly` | The branch's locks name its views, so their definitions could be searched. Every branch that only reads would pay a query of `pg_locks` |
| `localRollbackOfLockAndWriteBehindViewPreventsCommit` | The claim that the server cannot tell a write from a row lock is too strong: a write takes `RowExclusiveLock`, and `FOR UPDATE` does not. But the branch may hold that lock already, and every rollback after a lock would pay that query |
