# An upsert from its own table failed as ambiguous

**Found by** a model, testing the real system (clients7/05).

**Symptom.** jOOQ's `INSERT INTO t SELECT * FROM t ... ON DUPLICATE KEY UPDATE` failed with 23000.

**Cause.** The guard names `t.id`, and the target of an insert can have no alias.

**Fix.** After that error, the upsert runs again with its query in a derived table. An `EXPLAIN` of the original comes first, because the derived table would also hide an ambiguity of the application's own.
Rejected: wrapping every query, since a conflict clause may use the query's columns.

**Cost.** Two more round trips for such a statement. With an `ORDER BY`, which a derived table may ignore, it is refused until the table has an alias. It also needs the alias if its conflict clause uses a column of a joined table.

**Test.** `GeneratedWriteSyntaxTest`.
