# A closing client drops a commit

**Found** by a model, testing the real system (protocol/13). `commitAsync` with reads stayed undecided.

**Cause.** No request existed yet for the client to wait for.

**Fix.** The dispatcher counts commits that wait for reads or acquires.

**Test.** `TransactionTest.closingClientWaitsForCommitThatFollowsAnAcquire`
