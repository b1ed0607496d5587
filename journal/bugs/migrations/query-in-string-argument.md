# A migration copied an undone value through a query in a string argument

**Found by** a model that ran Liquibase on PostgreSQL, beside writers that all rolled back. A copy from `crosstab('SELECT ... FROM inventory.product')` kept 3 undone values of another resource in 50 rows, directly and through a view. A direct call of `query_to_xml` also kept one of the migration's own resource.

**Cause.** `IndirectTables` masked the single-quoted strings of a statement, and followed only the `pg_depend` entries of a view. `MigrationGuard` treated no built-in function as one that reads a table.
Until [the fix for changes in the same call](copy-after-change-in-same-call.md), the strings of a view that the same call creates were not masked.

**Fix.** A statement of a migration tool that calls one of the dynamic functions of `SqlEffects` may concern any table, and its strings count as code. So do those of a view that the same call creates.
An existing view whose rule calls such a function counts as an unreadable body, because `pg_get_viewdef` would lock its tables.

**Cost.** A copy from such a view waits for every resource whose undo records the account may read.

**Test.** `ScriptNameResolutionTest#queryInStringArgumentWaitsForWriter`.

**Open.** From reading, and not reproduced: a function of the application that runs its argument as SQL, if only an existing view has that argument. `quorate check --migration` does not list the wait of `query_to_xml`.
