# A migration copied an undone value of another resource

**Found by** a model that tested the real system. Release 0.4 has it too.

**Cause.** The guard read only its own `quorate_undo`, and took only its own keys. It also ignored a column default whose function reads a table, and took `EXPLAIN ANALYZE CREATE TABLE ... AS` for harmless.

**Fix.** For a table whose schema has an undo table, it also reads that one, and takes the key that those branches check. The other two forms now wait for every writer.
The first version timed out against itself on MariaDB when the tool had a guard for each resource, so each guard leaves the others' resources alone.

**Test.** `MigrationRaceTest#statementWaitsForTheWritersOfAnotherResource` and `#indirectCopyWaitsForWriters`.

**Cost.** The account needs privileges on the other resource's tables of Quorate.

## Indirect reads, second schemas and hidden undo tables

The first fix missed a table behind a view, a routine, a trigger or a `DO` block, one in the other resource's second schema, and one whose undo table MariaDB or MySQL hides. A statement that "may concern any table" meant only the tables of its own resource.

| Option | Verdict |
|---|---|
| Such a statement waits for every resource of the database or server | Rejected on paper: each `DO` block, and each write to a table with a foreign key, would pause all services on that server |
| Parse the bodies, as the validation of reads does | It finds nothing in dynamic SQL or another language, and needs an instance's catalog |
| Take the other resource's key of all tables | Only for dynamic SQL. It conflicts with that resource's `quorate migrate`, inside which the manual had told users to run such a script |
| **Follow the names in the source texts, and take the keys of those tables** | Chosen (`IndirectTables`). It can include an unused table, so on PostgreSQL a name counts only if the account, a view or a `SECURITY DEFINER` routine can access it |

`OtherResources` maps each table to a resource: by `quorate_undo` in its schema, or by `quorate_owner`. If the undo records are unreadable, the statement is refused with 0A000. MariaDB and MySQL deny access to a missing table just as to an existing one, so there the refusal also applies to any other database in which the account has only grants on single tables.
With a guard for each of a service's resources, only the first one takes the keys of a third resource, because the guards lock on different connections.

The wrapper itself already refused such views and routines. A new test showed that it ran a `DO` block, which it now refuses too.

**Test.** `OtherResourceMigrationTest` and `MigrationRaceTest#anonymousBlockWaitsForTheWritersOfAnotherResource`.

**Cost.** One catalog query for a statement that may concern any table, and a few for each object that it reaches if another resource or, on MariaDB and MySQL, another database is visible.

**Open.** No text names the table if dynamic SQL takes the qualified name from a row. On MariaDB and MySQL, a definer's view or routine can read a database that the account cannot see; there `a.b` in its text can also be an alias and a column, and a probe is denied for both.
Only the rejected first option covers the former, and nothing covers the latter. `OtherResourceMigrationTest#copyFromHiddenTableFailsBesideItsWriter` is expected to fail. By the code, the wrapper's local statements also miss a table in dynamic SQL.
