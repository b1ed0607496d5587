# Every write has a declared scope

Status: current.

## Problem

A write that had lost its global transaction committed alone and survived the rollback. Strict mode refused it, but also refused `NOT_SUPPORTED` methods,
independent transactions and callbacks. So every service with one local write set `strict=false`, which was also the plain wrapper's default.
Models that tested real services lost writes through Spring Cloud's circuit breaker, `Dispatchers.IO` and ShardingSphere's executor. A Guava listener wrote in the completing thread's transaction.

## Decision

A local scope is a binding like a global transaction, and strict mode is the default. Nothing is stored or sent, so the format version does not matter.

| Question | Chosen | Rejected |
|---|---|---|
| A declaration inside a global transaction | It has no effect | Suspending would let a class annotation take writes out of transactions. Refusing would forbid a handler that serves both kinds of request |
| A request without a header | No scope | It equals a request whose header a gateway has dropped |
| A future's callback on a thread with a local scope | No scope | A global transaction may have registered it, so inheriting would bring the lost write back |
| A query that calls a routine | A write if the routine may write, as a global transaction judges it | `ReadPlan.hasUncapturedWrites` alone, the first attempt, is also true for any body that cannot be read, such as an extension's function in C |

**Cost.** A local scope walks the stack when it opens, at each write and at each submitted task. A global transaction's begin, statements and commit gain no walk.
A suspension, a try, a confirm, a cancel and an outcome callback each gain one. `journal/decisions/jdbc/stack-inspection.md` has since removed some of them, and measured the rest.

## Frameworks

| Framework | Chosen | Rejected, by reasoning |
|---|---|---|
| Circuit breaker | Advice on the factory wraps each supplier. A rejection or timeout rolls back, as with Feign | Replacing the factory's executor misses bulkhead pools and other implementations. Waiting for a supplier after its timeout defeats the time limiter |
| ShardingSphere | A transmittee of the TransmittableThreadLocal library, which its executor calls | Binding a connection to its borrower needs a stack walk per borrow to detect stages, and joins any thread that shares the connection. Transmitting for all users of the library would bind scheduled tasks to ended transactions |
| Suspending functions | Advice adds a `ThreadContextElement` to the continuation | Blocking for the result in the advice can deadlock in an unconfined event loop, so such a function cannot begin a transaction |
| `runBlocking(Dispatchers.IO)` | Refused without `captureScope()`, also with `strict=false` | The library has no hook for a new root coroutine. Patching a dispatcher captures the scope of the resuming thread, not of the owner |

**Calls of a coroutine.** The refusal first covered only writes. A call went out without the header, and a callee with `strict=false` committed it alone: `CoroutineTest`
reproduced that with each HTTP client. One predicate, `isInUnscopedCoroutine`, now refuses both, and a captured binding carries it to tasks, circuit breakers and `WebClient` chains.
An unlisted host is refused as it is inside a transaction, because it may be a participant. `GET` is not exempt, since the method does not bind the callee.
Exempting the suspending handler of a request without a header was rejected: its binding equals that of a coroutine which a propagating dispatcher has resumed from another thread.

ShardingSphere reads `url` and `username` from a shard by reflection, so `ManagedDataSource` has these getters.

## Bound resources

A mutable tenant key and a message buffer have the same type, time of binding and calls (`bug-fixes10-08`). Guessing an owner hid some keys. A suspension now refuses an
undeclared mutable resource, which deleted `HiddenResources` and `SynchronizationBuffers`. Only the test for immutable values remains, so a string key needs no declaration.

## Limits

A callback from an application's own list is an ordinary call. A declared method accepts a caller that has lost its transaction. An immutable value that serves as a
registration flag stays visible unless it is declared, as in Spring's own suspension.
