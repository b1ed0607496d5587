# Writes were accepted although their undo lacked a privilege

**Found by** a model, testing the real system. The undo failed with "permission denied" and was retried without end, so the write stayed visible.

**Cause.** The check covered only the written table, by the kind of the statement. The undo of an insert also reads cascading children, that of an update without a key
deletes and inserts, and on PostgreSQL an undo names column types and evaluates checks.

**Fix.** A table's definition lists these privileges too, for the account of phase two. The write is refused and names the `GRANT`.

**Cost.** The refusal for a type's schema covers all writes of the table, also those whose undo would not name that type.

A model then found that the check missed functions behind an operator, a partition or an array of a domain, which it now covers. It also refused a child whose columns were all
granted one by one on MariaDB and MySQL. Without a grant on the table, the server now decides by preparing `SELECT *`.

**Test.** `LeastPrivilegeTest#insertIsRefusedUnlessItsUndoCanReadTheCascadingChildren` and the five tests after it.
