# `afterCommit` runs for a rollback inside a SUPPORTS scope

**Found** by a model, testing the real system (clients3/17). The caller caught the initiator's exception.

**Cause.** The synchronization joined the caller's scope, which began before the global transaction and so had no observer.

**Fix.** The initiator suspends such a scope and runs in one of its own, whose synchronizations follow the global outcome. Suspension alone would have made `registerSynchronization` throw. As with a local transaction there, the method does not share the scope's entity manager.

**Test.** `LocalTransactionTest.synchronizationInScopeOfCallerFollowsTheOutcome`
