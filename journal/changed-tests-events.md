# Tests that durable events changed

| Test | Change | Reason |
|---|---|---|
| `KnownIssueTest#callbackDoesNotDependOnTheThreadThatCommitted` | Replaced by `EventCrashTest` and `DurableEventTest#undeclaredClosureIsRefusedBeforeTheCommit` | Its closures are refused. The new test kills a process instead of blocking a thread |
| `LocalTransactionTest#listenersFollowTheGlobalCommit` | Waits for the same calls in the same order | A relay delivers after the method has returned |
| Three synchronizations of `LocalTransactionTest`, and one of `SuspensionTest` | `@BestEffort`; the assertions are unchanged | They would be refused |
| `LifecycleTest#shutdownWaitsForAsynchronousListener` | Its listener is `@BestEffort`; the assertion is unchanged | It keeps testing the callbacks in memory. `DurableEventTest#shutdownDeliversTheLastEvents` tests stored events |
