# A nested `runBlocking` ran other orders in its transaction

**Found** by a model, testing the real system. 10 of 10 orders that had returned normally were undone.

**Cause.** The `runBlocking` calls of a thread share an event loop, so the inner one runs the outer one's coroutines with its own transaction bound.

**Fix.** `FutureStages` counts a `joinBlocking` frame as a stage if the stack has another one below it. The sibling's write is refused, and the transaction rolls back. Giving the sibling a transaction of its own is not possible, because the inner call's own coroutines look the same.

**Test.** `CoroutineTest.siblingCoroutineDoesNotJoinThroughNestedRunBlocking`

**Cost.** None for a checkout.
