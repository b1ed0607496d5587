# A lock request overlaps its update

Status: current.

**Problem.** On MariaDB and MySQL, an update by a secondary unique key takes three steps in series: a query locks the row and reveals its primary key, the update runs,
and the coordinator grants the lock. The stock branch of the Spring checkout does that three times while it holds a connection, which [limits the rate](../../measurements/spring-checkout-bottleneck.md).

**Roofline.** The count [must wait for the grant](statement-waits.md), and the request needs the key. So a statement takes at least the query and one wait, and only the update's own time can be hidden.

**Decision.** If the wrapper can compute the row's after image, it sends the request after the query, and runs the update while the request is under way. The request is the one that would have followed, with the same marks.
A declined one is not repeated: the step rolls back and queues, as before. A branch with pending reads keeps the old order, because the request after the write validates them too.

Safety does not depend on the prediction. The step still confirms the locks of what it has written, which then normally sends nothing. The number of requests and log records is unchanged.

| Option | Verdict |
|---|---|
| A cache from the unique value to the row's lock, so that the request overlaps the query too | Not built. It would hide about 0.55 ms more per statement, but only on a hit, and needs memory for each product |
| Overlapping a `SELECT ... FOR UPDATE` by primary key with its request | Not built. The query could block on the holder's database lock, where the coordinator detects no deadlock |
| An answer of the leader before the fsync | Not built. Without a quorum round, a replaced leader could let a locking read return an undecided value. With one, only the fsync is saved |

**Tests.** `StatementWaitTest#requestOverlapsAnUpdateByUniqueKeyOnMysql` and `StatementWaitTest#updateByUniqueKeyQueuesAfterOneDeclinedRequest`.
