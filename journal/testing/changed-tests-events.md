# Tests that durable events changed

| Test | Change | Reason |
|---|---|---|
| `KnownIssueTest#callbackDoesNotDependOnTheThreadThatCommitted` | Replaced by `EventCrashTest` and `DurableEventTest#undeclaredClosureIsRefusedBeforeTheCommit` | Its closures are refused. The new test kills a process instead of blocking a thread |
| `LocalTransactionTest#listenersFollowTheGlobalCommit` | Waits for the same calls in the same order | A relay delivers after the method has returned |
| Three synchronizations of `LocalTransactionTest`, and one of `SuspensionTest` | `@BestEffort`; the assertions are unchanged | They would be refused |
| `LifecycleTest#shutdownWaitsForAsynchronousListener` | Its listener is `@BestEffort`; the assertion is unchanged | It keeps testing the callbacks in memory. `DurableEventTest#shutdownDeliversTheLastEvents` tests stored events |

## Review

A second person compared these changes with release 0.3. Each replacement is as strict, and the table is complete. One behaviour of 0.3 is gone on purpose: an undeclared listener no longer runs before the
initiator's method returns. `DurableEventTest#bestEffortCallbacksRunOnTheInitiatorsThread` keeps that assertion for declared ones.

The reviewer then shortened `EventCrashTest`. Its services load only Quorate's auto-configuration, and the last instance, which is never killed, runs in the JVM of the test. The killed
processes, the workload, the seed, the timeouts and the assertions are unchanged.
