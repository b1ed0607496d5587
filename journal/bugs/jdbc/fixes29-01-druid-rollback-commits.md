# Behind Druid, a rollback committed the write

**Found by** a model, testing the real system (fixes29/01).

**Symptom.** On MySQL, `rollback()` left a write committed without an undo record. On PostgreSQL, the statement after a failed autocommit batch got 25P02.

**Cause.** The wrapper begins some transactions by SQL in autocommit mode. Druid skips `rollback()` unless a statement has run without autocommit, and restoring the mode then commits.
Phase two on PostgreSQL begins in the same way.

**Fix.** `Session.sendRollback` bypasses the pool for those transactions: by SQL on MariaDB and MySQL, and on PostgreSQL by the driver's connection, because pgJDBC's autosave can wrap SQL in a savepoint.

**Cost.** None; pgJDBC sends nothing for a second rollback.

**Test.** `SkippedRollbackTest`.
