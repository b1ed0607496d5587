# A migration failed if it could not read the undo table

**Found by** a model, testing the real system. The guard for a tool's own URL had caused it.

**Cause.** The guard read `quorate_undo` with the tool's account, which may lack the privilege, and also after Liquibase's `drop-first` had dropped it.
On MariaDB and MySQL it also locked `quorate_checkpoint`, which release 0.1 did not have.

**Fix.** Without the privilege, the service's pool reads the records. After a `DROP`, the guard checks that the undo table exists. A missing checkpoint table needs no lock, because no branch then commits.

**Test.** `MigrationAccountTest#accountHasAnotherSearchPathAndCannotReadUndoRecords`, `MigrationTest#migrationContinuesWithoutTheTablesOfQuorate`.
