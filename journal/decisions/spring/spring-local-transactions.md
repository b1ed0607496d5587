# Spring's local transactions inside a global one

Status: current.

## Problem

Spring's features assume that the local commit is final. An outside trial of the first release found:

| Code | Expected | Got |
|---|---|---|
| `setRollbackOnly()` before JPA's flush | Wallet 100, no purchase | Wallet 90, no purchase |
| `@Retryable` on the initiator | Wallet 90 | Wallet 80 |
| `@TransactionalEventListener`, then a rollback | No confirmation | A confirmation |
| An `@Async` write that nobody awaits | A row | No row, and no error for the caller |
| An audit row in `REQUIRES_NEW`, then a rollback | The row | No row |

Only the chosen designs were built. The others were rejected by reading the sources of Spring 6.2 and 7.1.

## Observing the transaction manager

| Option | Verdict |
|---|---|
| `TransactionExecutionListener` | The first plan. It sees rollbacks, but not the propagation. Its last call before `afterCommit` precedes JPA's flush, in which entity listeners still register synchronizations |
| An advisor beside `@Transactional` | It misses `TransactionTemplate` |
| An interface proxy | Injection as `JpaTransactionManager` or `DataSourceTransactionManager` would fail |
| A class proxy | `getTransaction`, `commit` and `rollback` are final |
| **A copy of the bean in a generated subclass** | It overrides four documented template methods, and so handles rollbacks, callbacks and `REQUIRES_NEW` in one place. A final class stops the startup |

A read-only `REQUIRES_NEW` transaction stays in the global one under either setting. Outside it, its reads would escape validation.

## Callbacks

`afterCompletion` has two uses that cannot be told apart: acting on the outcome, and releasing something that belongs to
the thread. A participant cannot keep its request thread until the decision, because the caller's next request may use the
same connection.

| Option for `afterCompletion` | Failure |
|---|---|
| At once, with `STATUS_COMMITTED` | A silent confirmation of a rollback |
| At once, with `STATUS_UNKNOWN` | A confirmation is silently never sent |
| At once, and again with the outcome | A semaphore is released twice, or a compensation precedes the confirmation |
| **With the outcome** | An unlock on another thread throws. The log names the remedy, `LocalSynchronization` |

Resources that the callbacks would have unbound move with them, so the common buffer-per-transaction idiom works on any thread.

A `SUPPORTS` scope has synchronizations but no `doCommit`, so its callbacks at first ran before the decision. A fifth override,
`prepareSynchronization`, now registers a synchronization that defers the others.

A participant polls for the outcome, from 10 ms up to once a second, and only for transactions with callbacks. Phase-two
orders cannot carry the outcome, because any instance may receive them.

## Tasks

Letting an unfinished task continue as a local writer after the commit would avoid all waiting. But its first write would
belong to the transaction and its second would not, depending on timing. So the commit and a participant's response wait
for tasks and calls. The cost: a slow task holds the transaction's locks.

The first version also waited for an `@Async` method that is `NOT_SUPPORTED`, because `@Async` applies first. That would
have broken the one correct way to start a background job, so such a method now ends the wait when it starts.

## Retries

The advisor's order is now `LOWEST_PRECEDENCE - 1`. No integer lies between Spring Retry's and `@Transactional`'s, so it
ties with the former, and a startup check verifies the resulting chain.

Moving retries outside exposed another double debit: by default they also repeat after `OutcomeUnknownException`. All
three libraries repeat clones of one method invocation, and clones share their attributes. The interceptor stores the
attempt there, and a retry first repeats its commit request.
