# Faults in the read-only mode of an unwrapped replica

**Found by** a model, testing the fix of bug-replica-accepts-select-into.md on the real system. All but 03 are its regressions.

| No. | Symptom | Cause | Fix |
|---|---|---|---|
| 01 | MySQL accepts a procedure, whose own transaction writes | Connector/J reported the session that the starter had made read-only as a read-only pool | `ReplicaSession.isPoolReadOnly` |
| 03 | A write survives through an updatable result, or after `SET SESSION TRANSACTION READ WRITE` | Both leave the read-only mode | Both are refused |
| 04 | A pooled session stays read-only | A streaming result blocked the reset, or the connection was closed below the guard | The last statement is closed first, and `Statement.getConnection` returns the guarded connection |
| 05 | A prepared `SELECT *` fails once after `ADD COLUMN` | PostgreSQL's driver prepares again only outside a transaction | The transaction around an autocommit statement is removed |

**Test.** In `ReplicaWriteTest`: `statementThatCanLeaveReadOnlyModeIsRefused`, `poolGetsWritableSessionAfterUnfinishedStream` and `preparedQuerySurvivesNewColumn`
