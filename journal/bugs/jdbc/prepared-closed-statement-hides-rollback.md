# "This statement has been closed" hid a rollback

**Found by** a model, testing release 0.4 under faults.

**Symptom.** After a branch had failed, a setter or a result set threw the driver's error, which no retry recognizes.

**Cause.** The failure returns the pooled connection, which closes its statements. Only executions checked the branch.

**Fix.** Any failed call of a statement or a result of a failed branch reports SQLSTATE 40000, with the error of the driver as its cause.

**Tests.** `HiddenEffectTest#statementOfFailedBranchReportsRollback`.

**Cost.** None.
