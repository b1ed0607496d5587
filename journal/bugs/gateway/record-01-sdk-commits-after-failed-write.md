# The SDK committed after a rolled-back write

**Found by** a model that tested the real system (record/01, in Java).

**Symptom.** An order committed without its debit, whose local transaction had failed and was rolled back.

**Cause.** A local rollback returned to a savepoint without marking the transaction, unlike in undo mode.

**Fix.** A local transaction that has tried to write and does not commit rolls the global one back. Only a rollback to the application's own savepoint covers a failure.

**Test.** `conformance.test.ts`: the scenarios with `ROLLED_BACK_WRITE`. "local transactions become savepoints" pinned the old behaviour, and now rolls back a failed read.

**Cost.** An application that relied on such a rollback needs a savepoint.
