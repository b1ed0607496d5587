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
| K6, entities of other JPA providers | JPA has no dirty check, so each provider needs its own |
| K8, callbacks in a crash | Cannot be fixed: a synchronization is an object in memory with no stored form. A confirm-only action is durable |
| K11, a write without a context | Cannot be fixed with `strict=false`: on a thread without a binding, it makes the same calls as a real local write, which must succeed |
| K37, buffered uploads | Spring buffers the body for any interceptor. A request factory would stream, but is below the application's interceptors, which spring/16 forbids |
| `@RefreshScope` data sources | A new instance may lack Hibernate's version declarations; not reproduced |
| `@Async` initiators that fill their own pool | They roll back at their timeout |
| A global transaction in a listener of a purely local one | It is refused, and Spring only logs that |
