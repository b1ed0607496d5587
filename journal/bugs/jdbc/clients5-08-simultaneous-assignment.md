# Under SIMULTANEOUS_ASSIGNMENT an upsert lost its update

**Found by** a model, testing the real system. With two assignments, MariaDB stored an arbitrary value.

**Cause.** The guard assigned a column to itself, and preferred one that the statement assigns too. In this mode MariaDB mishandles a column that a conflict clause assigns twice.

**Fix.** In this mode the guard uses a column that the statement does not assign. Without one, the upsert is refused. All connections of a pool must agree on the mode.

**Test.** `UpsertEvaluationTest#simultaneousAssignmentsStoreTheValuesOfTheBareDriver`.
