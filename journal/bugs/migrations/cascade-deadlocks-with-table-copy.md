# A cascading delete can deadlock with DDL that copies its child table

**Found by** a model, running `ALTER TABLE ... ALGORITHM = COPY` beside six writers on MySQL. In 2 of 5 runs the DDL failed after 50 s, and writers timed out meanwhile. No row was wrong.

**Cause.** The wrapper locks the parent row and then waits for the child table's metadata lock. The DDL holds that lock and waits for the parent row. The server detects no cycle
across the two kinds of lock, so InnoDB's lock wait timeout ends it.

`REPLACE` and a delete from a join had the same deadlock. So had any update or upsert of the parent of an `ON UPDATE CASCADE` key, whichever column it assigned.
A key without an action takes a metadata lock that the copy permits. MariaDB passes the test without a change.

**Fix.** Before its capture, such a statement runs a write of the same kind that matches no row (`ChildTableLocks`). `performance_schema.metadata_locks` shows that this locks the tables
of the actions at any depth. It needs no privilege on a child, which a query of each child would.

**Cost.** On MySQL, one round trip for each such statement or batch.

**Test.** `MigrationOverlapTest#cascadingDeleteDoesNotDeadlockWithCopyOfItsChildTable`, `#writeOfParentDoesNotDeadlockWithCopyOfItsChildTable`.
