# A migration with another search path copied an undone value

**Found by** a model, testing the real system.

**Cause.** The guard looked for `quorate_undo` only in the default schema of the migration's account, and found no resource.

**Fix.** `MigrationTarget` also guards the resource of each of the service's pools that is on the migration's server. The cost is a few connections and catalog queries for each connection of the tool.

**Test.** `MigrationAccountTest#accountHasAnotherSearchPathAndCannotReadUndoRecords`.
