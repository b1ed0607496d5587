# A WebClient call that was read with `toStream` lost its transaction

**Found** by a model, testing the real system. 20 of 20 debits survived a rollback. A `contextWrite` that replaced the context did the same to later calls.

**Cause.** Only Reactor's hook of the last operator copied the transaction, and `subscribe(CoreSubscriber)` skips that hook.

**Fix.** Each operator that a transaction's thread assembles adds a missing binding at its subscription, and the filter falls back on the subscribing thread. Refusing a call without a binding was rejected: an inner subscription fills it in, so the absence is not visible. A chain of several calls that was assembled outside the transaction, and is read with `toStream`, still loses it after the first call.

**Test.** `CallFaultTest.eachCallOfChainHasTheSubscribersTransaction`

**Cost.** One wrapper for each operator that is assembled in a transaction, and one thread-local lookup for any other.
