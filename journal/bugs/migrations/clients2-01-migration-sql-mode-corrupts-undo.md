# A migration's session settings reach the wrapper

**Found** by a model, testing the real system (clients2/01). `SET SQL_MODE` made a rolled-back insert stay, and `SET search_path` prevented a restart (clients2/04).

**Cause.** The migration's connection returned to the pool.

**Fix.** Closing it evicts it. Only HikariCP is tested; other pools get `Connection.abort`.

**Test.** `LifecycleTest.sessionOfMigrationIsNotLentAgain`
