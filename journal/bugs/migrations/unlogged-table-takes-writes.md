# A table that was made unlogged took global writes

**Found by** the model that fixed [capture-07](capture-07-replaced-check.md). The test for it also showed that a table with an unlogged partition was never refused.

**Cause.** The fingerprint omits `relpersistence`, and its function cannot change, because instances of 0.4 share it.

**Fix.** Each check of a definition calls `pg_relation_is_publishable` for the table and its partitions, which is false for an unlogged one. It reads the catalog cache, and so ignores the snapshot.
The file's number would also change at a `TRUNCATE` or a `VACUUM FULL`, and a query of `pg_class` would add a subplan to every write.

**Test.** `RecordedDefinitionTest#unloggedTableIsNoticedByTheNextWrite`.

**Cost.** One cache lookup for each table or partition, inside the existing statement. Its time was not measured.
