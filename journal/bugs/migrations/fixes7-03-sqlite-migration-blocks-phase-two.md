# A migration blocked the phase two that it waited for

**Found by** a model, testing the real system on SQLite. The new test showed it on PostgreSQL too, for a backfill after `ADD COLUMN`.

**Symptom.** The startup failed after the lock wait timeout, although the global transaction had ended.

**Cause.** The migration's transaction held SQLite's write lock, or PostgreSQL's table lock, while it waited for an undo record to go.

**Fix.** It waits before it takes that lock. Its later statements are unknown, so it waits for the current writers of all tables, and continues at the timeout if its first
statement concerns none of them. So a parked undo delays each such transaction by the lock wait timeout.

**Still open.** A writer that commits between that wait and the lock can fail a later statement. Releasing the lock needs a rollback of the earlier statements.
Excluding all writers from the first DDL on would stop the service during every additive migration; it was not built.

**Test.** `MigrationTest#waitingMigrationTransactionLetsPhaseTwoWrite`; `ddlOfMigrationDoesNotBlockTheUndoThatItsBackfillAwaits` is expected to fail.
