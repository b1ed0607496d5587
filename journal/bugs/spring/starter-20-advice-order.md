# An advice order removed the local transaction of a method

**Found** by a model, testing the real system. With `@EnableTransactionManagement(order = 0)`, 10 of 10 methods committed their first write alone.

**Cause.** Spring began the local transaction first, and the global advice suspended it as the caller's.

**Fix.** `AdviceOrder` moves the global advice before the local one in each bean that has a method with both. A refusal at startup was rejected, because that order is ordinary use. [That move caused two bugs](advice-order-commits-failed-method.md), and is replaced.

**Test.** `AdviceOrderTest`

**Cost.** None for a checkout.
