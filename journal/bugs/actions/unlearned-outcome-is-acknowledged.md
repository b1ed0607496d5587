# The client acknowledged an outcome that its caller had not learned

**Found by** a model that read the code. Tests with a mock cluster confirmed it; it was not shown on separate processes.

**Symptom.** After the future of `commitAsync` or `rollbackAsync` was cancelled or timed out, the outcome expired with its retention, like one that the caller knows.
Cancelling a commit that still waited for an acquire also dropped the request, so the locks stayed until the timeout.

**Cause.** The reply caused the acknowledgement, and the caller held the future on which the later steps of the library depended.

**Fix.** The caller gets a future of its own. The outcome is acknowledged only after the library has completed that future with it, or a blocking call has returned it.
A timeout of `get` or of a dependent stage is not visible to the library, but the future then still receives the outcome.

**Cost.** One more task for the event loop per blocking decision.

**Tests.** `TransactionTest.outcomeOfAnAbandonedFutureIsNotAcknowledged` and `cancelledCommitThatFollowsAnAcquireIsStillRequested`.
