# Many blocked undos delay one in another table

**Found by.** A model, testing the real system (fixes21/04).

**Symptom.** An unwrapped session locked the rows of 300 pending undos. A later undo in another table took 25 s on PostgreSQL, and over 37 s on MariaDB. No row was wrong.

**Cause.** Each blocked order waits for the lock timeout in turn, on the one connection of phase two. After 3 s, a batch reports its untried orders as blocked too.

**Failed attempt.** After a lock timeout, the batch reported its other undos of the same tables as blocked, without trying them. In one run of the tester's script,
the longest delay fell to 0.7 s on PostgreSQL, but only to 12 s on MariaDB, whose lock timeout is 1 s. By reading, one locked row would then also hold back the other undos of its table, which is the commoner case. It was not kept.

**Fix.** After a batch's first lock timeout, [its other undos test their exclusive rows with `SKIP LOCKED`](../../decisions/undo/lock-order.md). They still wait for hot rows, so those do not starve.

**Tests.** `UndoProgressTest.undosPassManyBlockedOnesOfTheirTable` and `UndoKnownIssueTest#undoBehindSeveralBlockedOnesIsAppliedInItsBatch`.
