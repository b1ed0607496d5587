# A migration copied an undone value through a view of the same call

**Found by** a model that read the [fix for equal names](equal-name-refuses-migration.md), and ran Liquibase with `splitStatements:false` on PostgreSQL. `CREATE VIEW source AS SELECT * FROM inventory.product; INSERT INTO copy SELECT ... FROM source` ran beside an undecided writer of `inventory.product`, and kept its undone value. A new function had the same effect.

**Cause.** The guard resolves all names before the call, when the view does not exist, and `MigrationEffects` has no relations for `CREATE VIEW`. If a foreign key makes the call concern any table, `IndirectTables` searches its text. The fix for equal names had limited that search to the relations of `MigrationEffects`.

**Fix.** In a call with several statements that creates a view or a function, each name counts as a table again.

**Cost.** In such a call, a column with the name of another resource's table can delay or refuse the migration.

**Test.** `ScriptViewMigrationTest#copyIntoTableWithForeignKeyWaitsForWriter`.

**Open.** Without a foreign key, `IndirectTables` does not run, so this fix has no effect. `#copyIntoPlainTableWaitsForWriter` is expected to fail. A function's body in a string literal is not searched either. Giving such calls the kind `UNKNOWN` would make them wait for every writer, and was not tried.
