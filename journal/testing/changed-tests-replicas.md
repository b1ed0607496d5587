# Tests that changed with wrapped replicas

A global transaction no longer runs any statement on an unwrapped or a replica's connection. The replacements are in `ReadOnlyDataSourceTest`.
They run on PostgreSQL or SQLite only, because the refusal no longer depends on the product or the SQL. `ReadReplicaTest#globalTransactionUsesThePrimaryOrIsRefused` covers all three servers.

| Removed test | Reason | Replacement |
|---|---|---|
| `ReplicaWriteTest#resetByComputedNameLeavesNoWrite` (expected to fail), `#functionWritesOnlyOutsideGlobalTransaction`, `#routineDoesNotWriteInAutoCommitModeOnPostgresql`, `#procedureOfReadOnlyPoolDoesNotWrite`, `#statementThatCanLeaveReadOnlyModeIsRefused`, `#scriptThatEndsTheReadOnlyTransactionIsRefused`; `LifecycleTest#unwrappedReplicaRefusesWrites`, `#unwrappedReplicaRefusesSelectInto` | They expected particular refusals on a connection that is no longer used. The "replica" of `ReplicaWriteTest` was an unrelated database, which is now refused | `writeOnReadOnlyConnectionDoesNotSurviveTheRollback`, `unwrappedConnectionOfRouterIsRefused` |
| `ReplicaWriteTest#functionDoesNotWriteInEarlierLocalTransaction`; `LifecycleTest#replicaIsReadableAfterReadOnlyTransaction` | They needed unvalidated reads in a global transaction | `replicaConnectionThatPrecedesTheGlobalTransactionIsRefused`, `readOnlyConnectionReachesTheReplicaOnlyOutsideGlobalTransactions` |
| `ReplicaWriteTest#sqlEndsTheTransactionThatItBegins`, `#transactionThatSqlBeginsStaysOpen`, `#poolGetsWritableSessionAfterUnfinishedStream`, `#transactionThatSqlBeginsKeepsItsIsolationLevelWithoutWarnings`, `#preparedQuerySurvivesNewColumn` | They checked side effects of the forced read-only mode, which is removed | None |

The first draft of `CoordinatorOutageTest` failed, because it let no writer fail. A restart of all nodes rolls undecided transactions back (R12).
The writer now accepts a rollback, and the test also checks that every value that was read belongs to a committed transaction.

## Independent review

The replacements are as strict: no write survives a rollback, and they add the undone read. The tests without a replacement covered only the removed read-only mode.
The change to `CoordinatorOutageTest` is justified by R12. Its writer also accepts rollbacks in the faults without a restart, but the test requires five commits after each recovery.
The first draft was not available for comparison.

`OutageStartupTest#onlyAUsedDatabaseIsWrappedWithoutItsCoordinator` now uses `connectOrDefer`, and also requires that a client of `connect` is refused, as in 0.3.
