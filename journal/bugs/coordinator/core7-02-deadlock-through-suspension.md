# A deadlock through a suspended transaction has no victim (open)

**Found by** a model, testing the real system (core7/02).

**Symptom.** One transaction waited for another's row, while the other's try wrote a row of the first. Both waited until a timeout, and rolled back.

**Cause.** A try's write is a local one, and queues as a transaction of its own. Nothing tells the probes that the suspended transaction waits for that one.

**Failed attempt.** Before it queued, the write waited for the rows' holders in a read-only branch of the suspended transaction. The cycle then had a victim on all four databases.
But a failed acquire rolls its transaction back (R2), so a query timeout of an independent write rolled back the suspended transaction too, without any deadlock. It was not kept.

**Untried.** A wait between two transactions that the home group knows and the probes follow. It needs a new request, which must be repeated after a failover.

**Test.** `SuspendedDeadlockTest.cycleThroughASuspendedTransactionHasAVictim` is expected to fail.
