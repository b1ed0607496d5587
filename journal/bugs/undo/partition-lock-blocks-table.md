# A locked partition blocks writes to the other partitions (open)

**Found by** a model, testing the real system on PostgreSQL (testing-fixes18.md).

**Symptom.** While a session holds an exclusive lock on one partition, a branch's insert into another waits. The bare driver's does not.

**Cause.** `LOCK TABLE` precedes the check of the table's definition, and locks every partition.

**Failed attempt.** With `LOCK TABLE ONLY`, the insert no longer waits. But a trigger that is being created on a partition then commits between the check and the write, and runs:
its `nextval` survived the rollback, as a write through `dblink` would. `PostgresqlDefinitionTest.triggerOfPartitionThatCommitsWhileWriteWaitsDoesNotRun` shows that.
Locking only the written partitions was not built: the server routes a row during the write, by values that defaults and triggers can compute.

**Test.** `SessionKnownIssueTest.insertDoesNotWaitForLockOfOtherPartition`, expected to fail.
