# A migration copied an undone value after its own call had changed a name

**Found by** a model that ran Liquibase with `splitStatements:false` on PostgreSQL, beside writers that all rolled back. 15 of its 28 scripts kept an undone value, and none did with one call for each statement.
They set the search path, renamed a view or a function, or added a default, a trigger or a procedure, and then copied rows.

**Cause.** The guard resolves all names before the call. The [earlier fix](copy-through-view-of-same-call.md) listed the statements that invalidate this, as a regular expression for `CREATE VIEW` and `CREATE FUNCTION`.

**Fix.** `EarlierStatements` reverses that default. After a statement that it does not recognize, a statement that uses rows may concern any table. It recognizes these:

| Earlier statement | What a later statement adds to its own names |
|---|---|
| A query, a write, transaction control, or DDL on an index, a sequence or a type | Nothing |
| `SET search_path`, `SET SCHEMA`, `SET ROLE` or `USE` | Each unqualified name in each of those schemas. That also guards DDL |
| `RESET search_path`, or `set_config` of it | Any table, if it has an unqualified name. A dump has none |
| `CREATE TABLE`, `ALTER TABLE` or `CREATE DOMAIN` | For a write: the calls in its defaults and checks, and the source of `LIKE ... INCLUDING` or `PARTITION OF`. Any table if it writes one with a newly enabled trigger |
| `DROP` or a table's rename | Any table, if it uses the removed name, which may now select another schema's table |

**Rejected.** Treating every `CREATE` and `ALTER` as unknown is three lines. But `CREATE TABLE` with a seed, and `ADD COLUMN` with a backfill, would then pause the whole resource, and be refused for a column with the name of another resource's table.
Splitting the call would change its results, and its atomicity under auto-commit.

**Cost.** Row use after a new trigger, policy or event, or a changed view or function, now waits for all writers of the resource, and an equal column name can delay or refuse it. That includes DDL that is replayed before a blocked backfill.
A write after a new default that calls a stored function waits for them too. The functions of pgcrypto and uuid-ossp no longer count as reading, so that `DEFAULT uuid_generate_v4()` with a seed does not.

**Test.** `ScriptNameResolutionTest`. `HarmlessMigrationTest#ordinaryScriptsDoNotWait` checks that ordinary scripts and a dump's statements pass beside an undecided writer.

**Open.** The default of an existing domain, in a column that the same call adds: `ScriptNameResolutionTest#defaultOfExistingDomainWaitsForWriter` is expected to fail.
From reading, and not reproduced: a `COMMIT` in the call can end the `SET LOCAL search_path` of an earlier call, and `SET ROLE` can give access to a schema that the account could not resolve before.
