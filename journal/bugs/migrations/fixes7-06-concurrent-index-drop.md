# `DROP INDEX CONCURRENTLY` blocked the branches of all tables

**Found by.** A model that tested the real system. While the statement waited for a reader, branches of an unrelated table failed.

**Cause.** The statement names no table, so since ac6c5d7d it held the migration lock of all tables.

**Fix.** On PostgreSQL the guard looks the index up. A unique index locks its table, and another index locks nothing, as at its creation.
`CASCADE` still locks all tables. It costs one catalog query per relation of a guarded statement.

**Test.** `MigrationOverlapTest#indexDropBlocksOnlyTheTableOfAUniqueIndex`.
