# A query skips its check after its snapshot has ended

**Found by** a model that tested the real system, without a fault and with default settings.

**Symptom.** On MariaDB and MySQL, a local transaction set a savepoint first, as Spring's `NESTED` does, read a row, and rolled back to the savepoint. Its next query of that row returned an undecided write, and an insert stored that value although it was undone.
On PostgreSQL under REPEATABLE READ, a transaction that first read a `Blob` of the previous one returned such a write too.

**Cause.** `SnapshotValidation` remembers the keys that are valid in a snapshot, and identifies that snapshot by its instance. InnoDB ends its snapshot at a rollback to a savepoint that precedes every use of a table. And the `Blob` began a transaction without a new instance.

**Fix.** `SessionHolder.recordSnapshotEnd` replaces the instance at the end of every transaction, and on InnoDB at a rollback to a savepoint that may precede the snapshot, also in a replay. The copy keeps the older position and the related keys.

**A regression of the first fix.** It replaced the instance at every rollback to a savepoint. Another model found that a report with a later `NESTED` step then failed in 42 of 46 attempts beside busy writers, instead of 2.

**Test.** `EndedSnapshotTest`. Two cases fail without the fix, and the third with the first one.

**Cost.** A query checks keys again if the savepoint followed only queries that may not have taken the snapshot, such as one without rows.
