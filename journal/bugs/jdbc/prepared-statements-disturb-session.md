# Prepared mode's own statements reversed `SET autocommit` and replaced diagnostics

**Found by** a model, testing release 0.4.

**Symptom.** On MySQL, a script's `ROLLBACK` undid nothing, and `ROW_COUNT()` returned 0 after a debit.

**Cause.** Each autocommit statement was preceded by `SET autocommit = 1` and the guard's queries, or in a branch by a savepoint.

**Fix.** The driver's mode changes only when it must, and only writes are verified. MySQL needs no savepoint for a statement in autocommit mode. A transaction that SQL has left open is rolled back before the connection returns to its pool.

**Tests.** `SessionConformanceTest#rollbackAsSqlUndoesScript`, `SessionConformanceTest#diagnosticsAreThoseOfPreviousStatement`.
