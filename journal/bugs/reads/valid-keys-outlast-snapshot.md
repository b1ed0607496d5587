# A query skips its check after its snapshot has ended

**Found by** a model that tested the real system, without a fault and with default settings.

**Symptom.** On MariaDB and MySQL, a local transaction set a savepoint first, as Spring's `NESTED` does, read a row, and rolled back to the savepoint. Its next query of that row returned an undecided write, and an insert stored that value although it was undone.
On PostgreSQL under REPEATABLE READ, a transaction that first read a `Blob` of the previous one returned such a write too.

**Cause.** `SnapshotValidation` remembers the keys that are valid in a snapshot, and identifies that snapshot by its instance. InnoDB ends its snapshot at a rollback to a savepoint that precedes every use of a table. And the `Blob` began a transaction without a new instance.

**Fix.** `SessionHolder.recordSnapshotEnd` replaces the instance at the end of every transaction, and on InnoDB at every rollback to a savepoint, also in a replay. The copy keeps the older position and the related keys.

**Test.** `EndedSnapshotTest`, whose two cases fail without the fix.

**Cost.** After a rollback to a savepoint on InnoDB, a query checks keys again that were valid, even if the snapshot has survived.
