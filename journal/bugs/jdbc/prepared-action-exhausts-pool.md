# Prepared branches deadlocked on their pool

**Found by** a model, testing release 0.4.

**Symptom.** Ten requests each wrote and then called `executeTry`, with a pool of ten. All failed after 30 s.

**Cause.** Each branch held a connection, and waited for a second one for the action's store.

**Fix.** `BranchLimit` keeps one connection free of branches.

**Tests.** `ProgressConformanceTest#openTransactionsLeaveConnectionInPool`.

**Cost.** One concurrent branch fewer per pool.
