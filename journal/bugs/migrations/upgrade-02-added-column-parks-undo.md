# An unguarded column with `AFTER` parked pending undos

**Found by.** A model that tested the upgrade from release 0.4. On MariaDB and MySQL, `ADD note TEXT AFTER id` from a SQL shell or a 0.4 instance made a conflict of the undo of any later column.

**Cause.** The fix of [capture-08](capture-08-undo-after-rename.md) identified a column there by its position alone.

**Fix.** The record also identifies the column's neighbors; see [column-identities](../../decisions/migrations/column-identities.md).

**Test.** `RecordedDefinitionTest#columnInsertedBeforeARecordedOneIsCompatible`.

**Cost.** Up to 8 more bytes per recorded column, except on PostgreSQL. A rename that also changes the type, followed by a new column with the former name and type, is no longer noticed: its catalog equals that of this bug.

**Open.** A new column of the same type directly before a recorded one is still a conflict, since its catalog equals that of capture-08. An expected failure in the same class shows it.
