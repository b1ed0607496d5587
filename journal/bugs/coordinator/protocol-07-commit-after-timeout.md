# A transaction commits after its remaining time is zero

**Found** by a model, testing the real system (protocol/07). A delayed begin showed it, as did history/11.

**Cause.** The client counted from its call and the leader from its append, so the value was a lower bound.

**Fix.** The context counts the sent timeout from the reply. A commit that is requested after the caller's timeout asks for a rollback.

**Test.** `TransactionTest.delayedBeginNeitherExtendsTheTimeoutNorUnderstatesTheRemainingTime`
