# A Feign call that timed out committed beside its fallback

**Found** by a model, testing the real system. 5 of 5 orders had a debit and an invoice.

**Cause.** The call counted as finished if it ended before the fallback returned. Nothing saw the fallback start.

**Fix.** The advice of the circuit breaker gives `GuardedTask` the failure that the fallback gets. Any failure but the call's own is a lost result. See [lost-results.md](../../decisions/spring/lost-results.md).

**Test.** `LostResultTest.feignCallThatEndsDuringItsFallbackRollsBack`

**Cost.** None for a checkout.
