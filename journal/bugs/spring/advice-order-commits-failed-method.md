# The fix of the advice order committed a method that had thrown

**Found** by a model, testing the real system with `@EnableTransactionManagement(order = 0)`. A method threw, its circuit breaker answered with the fallback, and the debit committed. An anonymous repetition of a keyed request got the customer's order, because `@PreAuthorize` had not run. Release 0.4 has neither fault.

**Cause.** [That fix](starter-20-advice-order.md) moved the global advice before the local one for the whole bean, and so also before all advice between them.

**Fix.** No advisor moves. A second global advisor precedes the local one, and acts only for a method with both annotations, in a call that begins or leaves a transaction. Release 0.4 refused such a call, or lost its local transaction.
The original advisor then joins, so an exception rolls back even if a fallback replaces it. A key on such a method stops the startup if other advice is in between, because a duplicate would be reported before it.

Moving the local advice inwards was rejected. The application has put `@PostAuthorize`, or an aspect that sets a tenant, inside its local transaction on purpose.

**Test.** `AdviceOrderTest`

**Cost.** With that order and both annotations, the caller gets an exception instead of the fallback's result, and retry advice in between cannot succeed.
