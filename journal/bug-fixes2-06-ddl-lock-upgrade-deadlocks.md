# Guarded DDL deadlocks with a transaction that reads and then writes (open)

A model found it while testing the migration guard. On PostgreSQL, `MigrationLock` holds `EXCLUSIVE` while `ALTER TABLE` waits for a
reader, so that reader's next write closes a cycle. The failure is retryable.

No fix was attempted, for lack of time. Taking `ACCESS EXCLUSIVE` first should fix it, but must be limited to DDL that needs that
mode: it would otherwise block reads while a unique index is built or a foreign key is validated.

Test: `MigrationKnownIssueTest`, expected to fail.
