# A migration copied an undone value through a view of the same call

**Found by** a model that read the [fix for equal names](equal-name-refuses-migration.md), and ran Liquibase with `splitStatements:false` on PostgreSQL. `CREATE VIEW source AS SELECT * FROM inventory.product; INSERT INTO copy SELECT ... FROM source` ran beside an undecided writer of `inventory.product`, and kept its undone value. A new function had the same effect.

**Cause.** The guard resolves all names before the call, when the view does not exist, and `MigrationEffects` has no relations for `CREATE VIEW`. If a foreign key makes the call concern any table, `IndirectTables` searches its text. The fix for equal names had limited that search to the relations of `MigrationEffects`.

**Fix.** In one call, a statement that uses rows after the creation of a view or a function may concern any table. `IndirectTables` then searches the whole text, including a function's body in a string literal.
A first fix only widened that search, which does not run unless the call concerns any table. So it helped only targets with a foreign key.

**Cost.** Such a call waits for all writers of its own resource, and a column with the name of another resource's table can delay or refuse it. A [later fix](copy-after-change-in-same-call.md) replaced this one, which missed other forms.

**Test.** `ScriptViewMigrationTest`. The three cases of `copyIntoPlainTableWaitsForWriter` failed before the second fix was complete.
