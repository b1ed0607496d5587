# A cascading delete can deadlock with DDL that copies its child table (open)

**Found by** a model, running `ALTER TABLE ... ALGORITHM = COPY` beside six writers on MySQL. In 2 of 5 runs the DDL failed after 50 s, and writers timed out meanwhile. No row was wrong.

**Cause.** The wrapper locks the parent row and then waits for the child table's metadata lock. The DDL holds that lock and waits for the parent row. The server detects no cycle
across the two kinds of lock, so InnoDB's lock wait timeout ends it.

**Fix.** Not attempted. Locking all child tables first would cost each such delete a round trip, and must not fail for an account that has no privilege on a child.

**Test.** `MigrationOverlapTest#cascadingDeleteDoesNotDeadlockWithCopyOfItsChildTable` is expected to fail.
