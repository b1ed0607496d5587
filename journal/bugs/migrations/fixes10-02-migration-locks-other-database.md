# A migration's account needed privileges on the service's other database

**Found by** a model, testing the real system. The migration guard had caused it.

**Cause.** On MariaDB and MySQL, a write to a table with foreign keys passes the guard of each resource on the server. That locked `quorate_checkpoint` with the tool's account.
Reading the code showed the same mistake after a `DROP`: an undo table that the account could not see counted as dropped, so its guard was skipped.

**Fix.** If the tool's account cannot read a resource's undo table, the service's pool takes the lock and checks for the table. The service's account then needs `LOCK TABLES`.
Skipping that resource was rejected, because its branches can write the migrated database.

**Test.** `MigrationTest#migrationAccountNeedsNoPrivilegeOnAnotherResource`.
