# A running service does not recreate MySQL's procedures

**Found by.** A model, as a remainder of [operator5/01](../operations/operator5-01-dump-lacks-procedures.md). Another confirmed it by dropping the procedures, without a failover.

**Symptom.** If the database loses the `quorate_` procedures, as after a failover to a replica that was seeded without routines, global writes fail with `PROCEDURE quorate_insert_undo does not exist`.

**Cause.** Only `wrap` looks for missing routines.

**Fix.** After an undo insert has missed an object, the next `getConnection()` creates the missing procedures, or MariaDB's sequence (`FunctionRepair`). It creates nothing with
`skipTableCreation()`, in a database that is not the bound one, or while a `quorate_` table is missing, as during a restore. The DDL now selects the home schema, because a running
service's pool can lend a tenant's connection.

**Rejected.** A repair inside the failed write: DDL on its connection would commit it without an undo record, and the pool may have no second one. So the writes that detect the loss still fail.

**Test.** `DatabaseMoveTest#runningInstanceCreatesMissingProceduresAgain` and the three tests after it.
