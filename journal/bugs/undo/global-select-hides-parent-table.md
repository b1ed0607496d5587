# With `SELECT ON *.*`, an undo left an orphan on MariaDB

**Found by** a model that ran migrations with several accounts on MariaDB 10.11.19. A seed failed with a `NullPointerException`. With the same account, a child's insert did not wait for its undecided parent, and committed. The parent's undo then left the orphan. Release 0.4 does the same.

**Cause.** For an account with `SELECT ON *.*`, `referential_constraints.referenced_table_name` is NULL, even if it has `ALL` on that database. The foreign key had a parent without a name, so its lock key matched nothing. A cascade was refused, because the count of opened tables did not match.

**Fix.** `key_column_usage` still shows the parent, so `MysqlCatalog` takes a missing name from there.

**Cost.** For such an account, the load of a definition scans the server's foreign keys twice.

**Test.** `AccountPrivilegeTest#globalSelectPrivilegeDoesNotHideParentTable`.
