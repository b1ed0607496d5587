# An unverified header gave a local scope to tasks and rollback listeners

**Found** by a model, testing the real system. 5 of 5 forged requests committed a row through each.

**Cause.** The verification looked only at the contexts of the writing thread.

**Fix.** A captured binding carries the unverified contexts of its source, and the callbacks of a refused call run under that call's context. The handler still starts before the verification, which saves a wait for each call.

**Test.** `HeaderVerificationTest.forgedCallGivesOtherThreadsNoScope`

**Cost.** None for a checkout.

**Open.** Verifying before a `MANDATORY` handler would close the rest, because other handlers also run without a header. It was not done: the guides recommend `MANDATORY` for every participant, so it would add two of the checkout's 16 waits again. [The options without a wait](../../decisions/coordinator/header-verification.md#verifying-before-the-handler-without-a-round-trip) need a new field from every caller.
