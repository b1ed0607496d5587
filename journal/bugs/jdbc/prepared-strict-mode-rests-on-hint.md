# `COPY`, large objects and `readOnlyMode=ignore` bypassed strict mode

**Found by** a model, testing release 0.4.

**Symptom.** In prepared mode, a task without a scope committed writes that survived the global rollback. A `COPY` in autocommit mode reported rows that were then rolled back.

**Cause.** Strict mode relied on `setReadOnly`. pgJDBC omits that hint with the option, and when `COPY` or a large object begins the transaction.

**Fix.** A recognized write is refused by `WriteScopes`, as in undo mode. The startup tests the hint, and SQL replaces it if it has no effect. Unwrapping or binding a large object makes the transaction read-only by SQL, or in autocommit mode the session.

**Tests.** `PostgresqlPreparedTest#copyNeedsDeclaredScope`, `PostgresqlPreparedTest#strictModeDoesNotNeedDriversHint`.

**Cost.** One round trip per unscoped transaction, only in those cases.
