# Leads in the starter

A model found these by reading the code. None has a script.

| Lead | Result | Test |
|---|---|---|
| `AsyncContext.start` loses the transaction | Fixed with spring/06 | `CallFaultTest.debitFollowsTheOutcome` |
| The commit succeeds without a discarded task | It rolls back | `ExecutorMatrixTest.discardedTaskRollsBack` |
| `setInterceptors` removes a `RestTemplate`'s propagation | A request initializer refuses the call and rolls back | `CallFaultTest.templateWhoseInterceptorsWereReplacedIsRefused` |
| A `BEFORE_COMMIT` event without a local transaction is dropped | The listener runs at once | `LocalTransactionTest.beforeCommitListenerNeedsNoLocalTransaction` |
| `REQUIRES_NEW` is refused inside a branch's local transaction | That one is suspended | `LocalTransactionTest.newGlobalTransactionSuspendsTheLocalOne` |
| A final `AsyncConfigurer` is skipped | The fix of spring/01 wraps any executor | None of its own |

## Not attempted

| Entry | State |
|---|---|
| `@RefreshScope` data sources | A new instance may lack Hibernate's version declarations; not reproduced |
| `@Async` initiators that fill their own pool | They roll back at their timeout |
| A global transaction in a listener of a purely local one | It is refused, and Spring only logs that |
