# Locks in ascending order have a deadlock victim

**Found by** a model that tested the clients and connectors, as a lead. Release 0.4 has it too.

**Symptom.** Transactions locked one row with `FOR UPDATE`, and then all higher rows in one statement. 7 of 952 and 9 of 1,411 were deadlock victims. The guides say that one order prevents deadlocks, so it is a bug.

**Cause.** A request gets all its keys or none, and joins the queue of each. A holds row 1 and requests rows 2 and 3. B holds row 2 and requests the free row 3, where it queues behind A. A database would grant row 3 to B.
The priority for holding keys did not help. A request asks for it only if one of its keys is locked or is the one under which a waiter was admitted.

**Fix.** A waiter that a deadlock probe reaches, and that only queues block, raises its priority above that of the waiters that precede it on free keys, and the probe does not continue to those. It uses the logged command of [the convoy fix](../../decisions/hot-rows/convoys.md), so it needs format version 5, and no entry has another effect.

The first version (04a3c429) let a waiter pass although a holder blocked it too. A model that retested it found that two deadlocked transactions which shared a free row then passed each other in turn, and had their victim after 1.15 s. `#deadlockWhoseRequestsShareAFreeRowHasAVictimWithoutAnyTimer` covers that.

Passing only inside a proven cycle would be more exact. But the cycle is known only at the leader that selects the victim, and the probe does not say which wait is for a queue.

**Test.** `LockWaitTest#holderPassesTheRequestOfSeveralRowsThatWaitsForIt` and `#ascendingLocksHaveNoVictimIfARequestAwaitsItsPasserIndirectly`.

**Cost.** A request of several rows can be passed on a free one by a transaction for which another waits, even without a cycle. That was not measured under load.

**Open.** Nothing passes a waiter of the highest priority. A waiter that a holder also blocks passes nothing. Nor does a reservation, and neither does a request of 100 keys or more, whose scan is too slow for each probe.
