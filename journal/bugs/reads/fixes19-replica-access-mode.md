# Faults in the read-only mode of an unwrapped replica

**Found by** a model, testing the fix of bug-replica-accepts-select-into.md on the real system. All but fixes19/03 are its regressions.

| Find | Symptom | Cause | Fix |
|---|---|---|---|
| fixes19/01 | MySQL accepts a procedure, whose own transaction writes | Connector/J reported the session that the starter had made read-only as a read-only pool | `ReplicaSession.isPoolReadOnly` |
| fixes19/03 | A write survives through an updatable result, or after `SET SESSION TRANSACTION READ WRITE` | Both leave the read-only mode | Both are refused |
| fixes19/04 | A pooled session stays read-only | A streaming result blocked the reset, or the connection was closed below the guard | The last statement is closed first, and `Statement.getConnection` returns the guarded connection |
| fixes19/05 | A prepared `SELECT *` fails once after `ADD COLUMN` | PostgreSQL's driver prepares again only outside a transaction | The transaction around an autocommit statement uses the driver's autosave |

**Test.** In `ReplicaWriteTest`: `statementThatCanLeaveReadOnlyModeIsRefused` (01 and 03), `poolGetsWritableSessionAfterUnfinishedStream` (04) and `preparedQuerySurvivesNewColumn` (05)

Closed in release 0.4: a global transaction runs no statement on that connection. See [outage-reads.md](../../decisions/reads/outage-reads.md#replicas).
