# Suspending a global transaction

## Problem

`NOT_SUPPORTED` and both kinds of `REQUIRES_NEW` hid only the thread's global context. An ORM buffers writes, and the data source
attributes a write to the context of its flush. An independent trial found:

| Code | Expected | Got |
|---|---|---|
| An entity change, a query in a `NOT_SUPPORTED` method, a rollback | No change | The query's auto-flush committed it as a local write. So did a flush of a MyBatis batch |
| With open-in-view: an inner `REQUIRES_NEW` rolls back, then the outer transaction changes its entity | The change | None: the rollback had detached the entity |

The try of an action and `requires-new=independent` had the same fault.

## Options

Only the chosen design was built.

| Option | Verdict |
|---|---|
| Refuse such a method inside a local transaction | It is the documented way to make an optional call. Open-in-view needs no local transaction to fail |
| Flush before suspending | Impossible between local transactions, and an inner rollback still detaches |
| Let the data source refuse a local write in a transaction that began in a context | It never sees a transaction that has only buffered |
| The transaction manager's `PROPAGATION_NOT_SUPPORTED` | It covers one manager, and unbinds nothing without an actual transaction |
| **Unbind every synchronization and resource of the thread** | One mechanism for JDBC, JPA and MyBatis |

A suspending method gets an empty entity manager for each one of its caller, so that lazy loading still works inside it.
`JpaTransactionManager` looks up the request's entity manager before `doBegin`, the first method that sees the propagation.
Marking the holder as synchronized makes it open another one.

The costs are those of Spring's own `REQUIRES_NEW`: SQL in the method needs a second connection, and does not see the caller's
uncommitted writes. A transaction that suspends nothing pays nothing.

## Left open

`TransactionContext.join(null)` and a nested `QuorateClient.begin` know nothing of Spring, and hide only the global context.
