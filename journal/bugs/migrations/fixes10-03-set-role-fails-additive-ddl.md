# A PostgreSQL migration failed after `SET ROLE`

**Found by** a model, testing the real system. The migration guard had caused it.

**Cause.** The guard read `quorate_undo` on the migration's connection, whose new role lacked the privilege.

**Fix.** It checks the current role's privilege before each read, and otherwise uses a second connection of the pool. That costs one catalog query for each read.

**Test.** `MigrationTest#additiveDdlNeedsNoPrivilegeOnUndoTable`, `#backfillAfterSetRoleIsGuarded`.
