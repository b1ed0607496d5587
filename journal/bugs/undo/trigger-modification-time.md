# An undo did not restore a trigger's modification time

**Found by** a model, in the documents.

**Symptom.** After a rollback, `updated_at` had the time of the undo.

**Cause.** The undo fires the trigger, which overrides the assigned value.

**Fix.** On MariaDB and MySQL, `TriggerTimes` follows the verified undo. It sets the session's `timestamp` to the old time and updates the row again, in a savepoint for up to 200 rows.
The savepoint is rolled back unless every row then equals its expected image. A DATETIME is tried as a local time and then as UTC.
Only sessions of phase two and of a repair do this. If the reset of `timestamp` fails, the physical connection is closed.

Rejected: setting the time for the undo's own writes. With `UTC_TIMESTAMP()` that stores a time that is wrong by the zone's offset, and a trigger that is declared safe would write old times to other tables.

**Cost.** Two more statements for each such row. Their binary log events have the old time, so a replica can report a large lag for a moment.
A reader that polls by `updated_at` no longer sees the undo as a change, as was already so with `ON UPDATE`.

**Still open.** `SYSDATE()` ignores the variable, no session time yields NULL or a time outside the variable's range, and `secure_timestamp` forbids setting it.
PostgreSQL has no such variable. Only `session_replication_role` or `DISABLE TRIGGER` bypass a trigger there. The first needs a superuser's grant, and the second the table's ownership and
a lock that stops all writers, so an account with DML privileges cannot store the old value. Neither was built for accounts that have more.

**Tests.** `TriggerTimeTest`. Expected to fail, now on PostgreSQL: `UndoKnownIssueTest#undoRestoresModificationTimeThatTriggerAssigns`.

**Closed** by [modification-times.md](../../decisions/undo/modification-times.md).
