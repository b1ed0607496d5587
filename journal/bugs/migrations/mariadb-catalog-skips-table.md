# Additive DDL on MariaDB parked undos

**Found by** a model, running `ADD COLUMN` and `CREATE INDEX` beside six writers, in 2 of 2 runs. The conflicts were "Table note was dropped" and "The key of stock changed from [id] to []".
Their rows stayed locked, and every later backfill failed.

**Cause.** If a session holds a metadata lock, `information_schema` does not wait for DDL. It omits the table and adds warning 1684. Beside a loop of `ALTER TABLE`, half of
the queries for columns, indexes, triggers, checks and foreign keys returned nothing. The migration guard could likewise have taken a table for missing.

**Fix.** `InformationSchema` repeats a query that has this warning. For one table it first waits for the metadata lock, so that the server detects a deadlock.
Other lookups fail as a lock timeout after 2 s, because the DDL may wait for the same session.

The first fix also repeated the scan of all tables for foreign keys. A model then found that a long `CREATE TABLE ... AS SELECT` in another database stopped undos. Outside a
transaction that scan had always waited for such DDL, and so stopped writes. It now waits 1 s at most for a table, and is not repeated.

That scan can thus omit a child, as it also does without a warning while a copying `ALTER TABLE` renames one (37 of 1,500 scans). Each load first prepares a delete, which waits
for DDL on a child with an action, and a transaction loads a definition a second time before it commits. So only two separate DDL statements, each starting within a load, could hide such a child.

**Cost.** During long DDL anywhere on the server, the load of a definition outside a transaction takes a second longer.

**Still open.** That second applies to each exclusively locked table: a scan beside a waiting `DROP TABLE` that held four took 4.0 s. With `lock_wait_timeout = 0` it took 10 ms,
but would also omit the children that short DDL has locked, and so their foreign keys. The delay was kept.

**Test.** `SkippedDefinitionTest`. Expected to fail: `#loadDoesNotWaitForEachLockedTable`.
