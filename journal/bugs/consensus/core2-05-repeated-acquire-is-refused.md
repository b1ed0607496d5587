# A repeated acquire was refused because of its first copy

**Found by** a model that tested the real system (core2/05).

**Symptom.** After a reconnect, admitted waiters got `LOCK_QUEUE_FULL`, and a granted request of 100,000 keys got `LIMIT_EXCEEDED`. After a failover, each waiter was queued twice.

**Cause.** The copy was admitted and applied as a new request.

**Fix.** `Resource.findEarlierOutcome` finds the waiter or the grant of the same branch for the same keys and marks. In format 3 the copy gets that result, and the leader does not count it against a queue or the resource's limits.

**Tests.** `RepeatedRequestTest.queuedRequestsKeepTheirWaitersAndOrder` and `grantedRequestDoesNotCountItsOwnKeysOrMarks`.
