# A commit overtakes a failed branch

**Found** by a model, testing the real system (protocol/05). A callee swallowed a failed insert, and the transaction committed.

**Cause.** A branch that is no member only started a background rollback.

**Fix.** Its vote waits up to the request timeout for the logged rollback, unless the failure reaches the initiator directly or by a receipt. A wait until the deadline would hold threads for up to an hour in an outage.

**Test.** `ThreadBindingTest.failureOfNonMemberWaitsForTheLoggedRollback`
