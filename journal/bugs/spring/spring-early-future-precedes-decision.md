# A future's response leaves before the decision

**Found by** a model, as a gap of the fix for an early `DeferredResult`. A transaction on another thread completed a `CompletableFuture` before the handler had returned it, and rolled back. The status was 200.

**Cause.** `EarlyResults` tracked only a `DeferredResult`, and only in lambdas and records. Spring MVC copies a future into a `DeferredResult` of its own, on the handler's thread.

**Fix.** It tracks futures too, also in the fields of ordinary classes and in the elements of a list. `ReturnedFutureObserver` links the returned future to Spring's copy.
An error result confirms nothing, so it is now sent after any outcome instead of an empty 500 (a lead of `journal/testing/testing-fixes10.md`).

**What no fix can do.** The transaction may take the result from shared state, or the handler may return a stage that it derives from the completed future. Neither class calls the starter then.
The starter sees a completed result and a concurrent transaction that rolls back, exactly as when an unrelated thread has completed it. A 500 for both would report committed requests as failed.
For the same reason, a retry that commits after a failed attempt has set the result still gives 500: the value is that of the failed attempt, and cannot be set twice.

**Cost.** A future that is only an input of a transaction, and completes while that one runs and rolls back, gives 500 to each handler that returns that same object.

**Test.** `EarlyResponseTest.resultOfJobFollowsTheOutcome` and `errorResultIsSentAfterAnyOutcome`; `stageOfEarlyFutureFollowsTheOutcome` and `earlyResultFromSharedStateFollowsTheOutcome` are expected to fail.

**Closed** in release 0.4 by `journal/decisions/spring/transactional-results.md`, which deletes the classes named here.
