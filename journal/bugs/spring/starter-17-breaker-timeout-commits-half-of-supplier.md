# A circuit breaker's timeout committed half of its supplier

**Found** by a model, testing the real system. 49 of 700 orders kept the first of two writes.

**Cause.** The interrupted supplier threw before the fallback ran, so the timeout passed for the supplier's own exception.

**Fix.** `GuardedTask` compares the root cause of the fallback's failure with that of the supplier's. The supplier's own exception also rolls back if it follows a write.

**Test.** `LostResultTest.interruptedSupplierIsNoFailureOfItsOwn` and `exceptionAfterWriteRollsBack`

**Cost.** None for a checkout.
