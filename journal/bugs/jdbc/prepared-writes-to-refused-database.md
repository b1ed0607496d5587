# Prepared mode wrote to a refused database

**Found by** a model, testing release 0.4.

**Symptom.** After a rebind, open transactions wrote and committed on the previous database. Without strict mode, so did every unscoped write.

**Cause.** The server was verified only at the first statement, and only in a declared scope.

**Fix.** Each write, local commit and prepare checks the binding, and a refused instance answers no queries either.

**Tests.** `PreparedRebindTest#previousDatabaseTakesNoWrite`.

**Cost.** Without strict mode, an unscoped transaction that writes, or is above READ COMMITTED, reads the checkpoint. Behind a pooler, a local commit identifies the server again. A scoped query in autocommit mode no longer reads the checkpoint.
