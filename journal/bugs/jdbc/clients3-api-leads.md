# Captured writes differ from the drivers in keys, limits and readers

**Found** by a model, comparing the real system with the bare drivers. A second setter on one `Reader` stored empty text. With a request for keys, the rows of `RETURNING` came back as the keys. SQLite's first key was the first row's instead of the last. A plain batch on MariaDB and MySQL, and an insert without a request on SQLite, had no keys. `first()` failed on keys, and `RETURNING` ignored `setMaxRows`.

**Cause.** The wrapper read a `Reader` past its length, and modelled keys on pgJDBC's.

**Fix.** Each follows the driver. Unrequested keys come from the counter values that a replay repeats, so there are none if an insert of the call gives its own id or meets a conflict.

`executeQuery` of a write committed it and then threw. Except on PostgreSQL, whose driver does the same, a statement that starts with a write's verb is now refused first.

A surplus parameter is still ignored. A batch whose parameter type changes stored the driver's values in 24 comparisons. Two leads were not wrong values: MySQL itself stores NULL for an expression `DEFAULT` in some plans of a multi-table update, where the wrapper stored the default, and an update with `LIMIT` ordered by a column with ties.

**Test.** `WriteApiTest`, `GeneratedKeyEquivalenceTest`
