# After an unguarded rename, an undo restored a value into another column

**Found by.** A model that tested release 0.4. A column was renamed and a new one took its name, and likewise an enum value. No conflict was reported.

**Cause.** A record identified both by name alone.

**Fix.** It also stores each column's `ColumnIdentity`; see [column-identities](../../decisions/migrations/column-identities.md).

A reservation had no identity at first, so its undo added to the new column. It now has one too. That alone fixed only SQLite: on a server, phase two used its cached definition, which it verified only for tables with row images. It now verifies those of reservations once for each batch. A table has none: an online migration or the restore of a dump replaces a table by a copy that must get the undo, and its catalog looks the same as after a wrong replacement. `RecordedDefinitionTest#undoDoesNotWriteANewTableWithTheSameColumns` is expected to fail.

**Test.** `RecordedDefinitionTest` and `ReplacedCounterTest`.

**Cost.** About 10 bytes and 2 more per column, for each table with an update or a delete in a record. A reservation's record grows by the names of its column and its type, and about 20 bytes, by the format; that was not measured. A batch that undoes reservations takes one more round trip.
In a run on PostgreSQL, MySQL and SQLite, an instance of 0.4 undid eight such records of a halted process on each, and restored the stock.
