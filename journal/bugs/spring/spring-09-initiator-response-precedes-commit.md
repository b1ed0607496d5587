# An initiator's response precedes its commit

**Found** by a model, testing the real system (spring/09). The client got the status 200 for a rollback.

**Cause.** Only responses to requests with a transaction header were deferred.

**Fix.** `InitiatorResponse` holds output that begins inside a transaction until its commit, and otherwise discards it. Text from `getWriter` waits in the heap. A response that had already started is not held.

**Test.** `EarlyResponseTest.httpInitiatorReportsSuccessOnlyAfterItsCommit`
