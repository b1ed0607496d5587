# Additive DDL on MariaDB parked undos

**Found by** a model, running `ADD COLUMN` and `CREATE INDEX` beside six writers, in 2 of 2 runs. The conflicts were "Table note was dropped" and "The key of stock changed from [id] to []".
Their rows stayed locked, and every later backfill failed.

**Cause.** If a session holds a metadata lock, `information_schema` does not wait for DDL. It omits the table and adds warning 1684. Beside a loop of `ALTER TABLE`, half of
the queries for columns, indexes, triggers, checks and foreign keys returned nothing. The migration guard could likewise have taken a table for missing.

**Fix.** `InformationSchema` repeats a query that has this warning. For one table it first waits for the metadata lock, so that the server detects a deadlock.
A scan of all tables fails as a lock timeout after 2 s, because the DDL may wait for the same session.

A scan for foreign keys also misses a child, without a warning, while a copying `ALTER TABLE` renames it (37 of 1,500 scans). A branch loads a definition a second time
before it relies on it, and two different loads are a stale definition.

**Test.** `SkippedDefinitionTest`.
