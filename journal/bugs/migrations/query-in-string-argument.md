# A migration copies an undone value through a query in a string argument

**Found by** a model that ran Liquibase on PostgreSQL, beside writers that all rolled back. A copy from `crosstab('SELECT ... FROM inventory.product')` kept 3 undone values of another resource in 50 rows, directly and through a view. A direct call of `query_to_xml` also kept one of the migration's own resource.

**Cause.** `IndirectTables` masks the single-quoted strings of a statement, and follows only the `pg_depend` entries of a view. `MigrationGuard` treats no built-in function as one that reads a table.
Until [the fix for changes in the same call](copy-after-change-in-same-call.md), the strings of a view that the same call creates were not masked.

**Open.** `ScriptNameResolutionTest#queryInStringArgumentWaitsForWriter` and `#queryInStringArgumentOfNewViewWaitsForWriter` are expected to fail. `SqlEffects` lists the functions that the guard would have to treat as dynamic SQL.
