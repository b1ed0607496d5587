# `close` gives up its rollback

**Found** by a model, testing the real system (protocol/09). After an outage of 36 s, the locks stayed until the timeout.

**Cause.** The request expired after 30 s, and `max_pending_requests` could refuse it.

**Fix.** It lasts until the transaction's deadline, and the initiator's is always admitted. An unanswered `rollback` continues in the background too.

**Test.** `TransactionTest.rollbackOutlastsLongOutage` and `closeRollsBackDespiteTheLimitOnPendingRequests`
