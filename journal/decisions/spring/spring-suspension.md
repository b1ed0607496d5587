# Suspending a global transaction

Status: current.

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

## Entities that cross the boundary

The first version accepted that such entities are detached, as after Spring's `REQUIRES_NEW`. The trial's next run showed two
silently lost writes under open-in-view: a change of an entity that a `NOT_SUPPORTED` method had returned, and a change that a
`NOT_SUPPORTED` `@Transactional` method made to its caller's entity.

| Option | Verdict |
|---|---|
| Share the entity manager while it has no changes | Both would be stored. But an inner rollback clears it again, and an entity that the method loads escapes the caller's read validation |
| Attach the returned entities to the caller | Hibernate 7 has removed reattachment |
| **Keep them apart, and fail if a change is neither flushed nor merged** | It compares the entities with their loaded state, only in transactions that suspend. Code that changes a returned entity without intending to save it fails too |

## Left open

The comparison needs Hibernate, and ends with the global transaction or the participant's response.

`TransactionContext.join(null)` and a nested `QuorateClient.begin` know nothing of Spring, and hide only the global context.
The data source covers them after all: it does see where a local transaction begins, at `setAutoCommit(false)`. One that begins and commits in a
context, and wrote outside it, is refused. An open-in-view entity that a separate local transaction flushes there counts as that transaction's write.
