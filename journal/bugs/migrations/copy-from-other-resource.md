# A migration copied an undone value of another resource

**Found by** a model that tested the real system. Release 0.4 has it too.

**Cause.** The guard read only its own `quorate_undo`, and took only its own keys. It also ignored a column default whose function reads a table, and took `EXPLAIN ANALYZE CREATE TABLE ... AS` for harmless.

**Fix.** For a table whose schema has an undo table, it also reads that one, and takes the key that those branches check. The other two forms now wait for every writer.
The first version timed out against itself on MariaDB when the tool had a guard for each resource, so each guard leaves the others' resources alone.

**Test.** `MigrationRaceTest#statementWaitsForTheWritersOfAnotherResource` and `#indirectCopyWaitsForWriters`.

**Cost.** The account needs privileges on the other resource's tables of Quorate.

**Open.** By the code, the guard still misses another resource's table behind a view or a function, or in its second schema, and one whose undo table MariaDB or MySQL hides from the account.
