# With `completion_type = CHAIN`, writes after a branch's rollback were lost

**Found by** a model, testing release 0.4.

**Symptom.** The connection's later statements were acknowledged, and never committed.

**Cause.** The rollback of a branch ended with a plain `ROLLBACK`, which began a new transaction.

**Fix.** It says `AND NO CHAIN NO RELEASE`.

**Tests.** `MysqlPreparedTest#rollbackLeavesNoChainedTransaction`.
