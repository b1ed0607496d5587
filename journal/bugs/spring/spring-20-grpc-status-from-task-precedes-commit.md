# A task's gRPC status precedes the commit

**Found** by a model, testing the real system (spring/20). The client got `OK` for a rollback.

**Cause.** Only a status from the callback thread was deferred.

**Fix.** `OK` from any thread of the transaction waits for its decision.

**Test.** `EarlyResponseTest.grpcInitiatorReportsSuccessOnlyAfterItsCommit`
