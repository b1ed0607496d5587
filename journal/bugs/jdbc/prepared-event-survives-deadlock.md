# The event of a transaction that InnoDB had rolled back was delivered

**Found by** a model, testing release 0.4.

**Symptom.** In prepared mode, an application repeated its work after a deadlock without calling `rollback`. Both attempts' events were delivered.

**Cause.** Pending events were dropped only by a call of `rollback`.

**Fix.** They are dropped after a failure with which the server ends the transaction. A statement that commits implicitly is refused while events are pending.

**Tests.** `MysqlPreparedTest#eventEndsWithTransactionThatServerHasRolledBack`.
