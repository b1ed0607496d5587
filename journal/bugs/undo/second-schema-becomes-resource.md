# An undo is parked if its second schema becomes another resource

**Found by.** A model, as a remainder of [fixes14/02](fixes14-02-second-account-parks-undo.md). Another confirmed it on PostgreSQL, MariaDB and MySQL.

**Symptom.** A branch writes a table of a second schema, and a service wraps that schema as its own resource before the rollback. The undo is parked, and the operator repairs the rows by hand.

**Cause.** `FormerSchemas` refuses a table in any schema with another `quorate_resource`, also for `recover resolve`.

**Open.** After a move to another server, a schema of that name can be another resource's database, and the record does not tell the two cases apart.

**Failed attempt.** Applying the undo if the record's home schema is unchanged made the test below pass, and lost committed writes on all three servers. The new resource has its own
global locks, so it can write the row before the decision. If its last value equals the after image, the comparison passes, and the undo overwrites it. Its settled writes leave no trace,
so no check at the time of the undo tells that history from one without them. A server identity in the record would exclude the move, but not this. The attempt was reverted.

**Not built.** The new resource could stay closed until the older records are settled. It would have to read every other `quorate_undo` of the server, which its account need not see.
Until then it is a writer and reader that bypasses the first resource's wrapper.

**Test.** Expected to fail: `RenamedSchemaTest#undoReachesSecondSchemaThatHasBecomeAnotherResource`. It passes without the second service.
`#undoKeepsWritesOfTheResourceThatItsSecondSchemaHasBecome` fails with the attempt.

**Closed.** A resource now claims a second schema in a table `quorate_owner` before it writes there, and another resource refuses to start in it. A `quorate_resource` in that
schema was rejected as the claim: release 0.3 would park its undos there, and it could not be told from a copy of the home schema.
