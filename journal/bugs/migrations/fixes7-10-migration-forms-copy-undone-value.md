# Three forms of a backfill copied an undone value

**Found by.** A model that tested the real system. They were `CREATE TABLE AS SELECT f()`, a new column whose default uses another column, and `SET STATEMENT ... FOR UPDATE`.

**Cause.** `MigrationEffects` ignored the calls of DDL, took every default for a constant, and took `SET STATEMENT` for a query.

**Fix.** DDL that fills a table, a materialized view or a column reports its calls. A default that may use a column or a function is not additive.
`SET STATEMENT` has the effects of its statement.

**Cost.** A new column with such a default waits for the writers of its table. If the function is stored, or belongs to an extension, it locks all tables.

**Test.** `MigrationOverlapTest#indirectCopyOfRowsWaitsForTheirWriter`.
