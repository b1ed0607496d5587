# Dropping an unrelated column parked a pending undo

**Found by** a model that tested the fix of [capture-08](capture-08-undo-after-rename.md). On MySQL and SQLite, unguarded DDL dropped the column before a reservable one, and the rollback did not restore the stock.

**Cause.** `ColumnIdentity.isShiftedFrom` required both recorded neighbors to exist. Row images are checked by the same code.

**Fix.** A neighbor may be missing from the whole table if the column's position has decreased. A column that is added to replace another one does not precede it.

**Test.** `ReplacedCounterTest.droppedNeighborsAreCompatible`.

**Cost.** Dropping a column and giving its name to its predecessor of the same type is no longer noticed, because the catalog is the same.

**Open.** The tester also added an `int` directly before the reservable column. That stays a conflict, as in [upgrade-02](upgrade-02-added-column-parks-undo.md): the catalog equals that of a replacement.
Removing a reservation's identity was rejected, because its undo would again add to the wrong column without any report.
