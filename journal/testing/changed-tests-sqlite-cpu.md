# Tests changed with the services' CPU work

| Test | Change | Reason |
|---|---|---|
| `SqliteStatementCountTest.branchRunsPinnedStatementsAndPreparesNone` | Expects two more statements, both `PRAGMA` | Three plain statements read the schema version faster than one query of table-valued pragmas |
| The client's `PhaseTwoTest.reportSharesFrameWithNextPoll` | The expected report has `apply_time_us` | Every report has it |
| The client's `PhaseTwoTest.connectionIsNotIdleWhileABatchIsApplied` | Also asserts that time | The same |
| `PhaseTwoWindowTest` | Passes its latency in µs | The parameter's unit |

**Review.** A tester compared these four changes with their diffs. Each is as strict as before, or stricter, and no guarantee was dropped.
The overlapped lock request and the statements prepared on MySQL only added tests.
