# An undo is parked if its second schema becomes another resource

**Found by.** A model, as a remainder of [fixes14/02](bug-fixes14-02-second-account-parks-undo.md). Another confirmed it on PostgreSQL, MariaDB and MySQL.

**Symptom.** A branch writes a table of a second schema, and a service wraps that schema as its own resource before the rollback. The undo is parked, and the operator repairs the rows by hand.

**Cause.** `FormerSchemas` refuses a table in any schema with another `quorate_resource`, also for `recover resolve`.

**Open.** After a move to another server, a schema of that name can be another resource's database, and the record does not tell the two cases apart. No fix was tried.

**Test.** Expected to fail: `RenamedSchemaTest#undoReachesSecondSchemaThatHasBecomeAnotherResource`. It passes without the second service.
