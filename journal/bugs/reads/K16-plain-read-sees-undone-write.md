# A plain local read returns a write that is undone

**Found by** a model, reading the code.

**Symptom.** A cache, an outbox reader or a read-only request keeps 7 where the rollback restores 10. This is also what remains of K12 and K21.

**Cause.** A branch commits locally before the decision.

**Fix.** **None.** Attempt: run each local query through `StepRunner`, so that it waits for its writers. The test then passed on all four databases, but every read called the coordinator, and `finishedUndoDoesNotMakeItsThreadWaitForALaterHolder` failed. That contradicts the promise that local reads need no coordinator, and no design keeps both: cut off from it, a reader finds the same database state after a commit and after a rollback whose undo is pending. The new value is wrong in one case and the old one in the other. One parked undo would also fail every scan of its table. `FOR SHARE` gives a decided value.

**Second attempt**, as one rule in place of all validation of earlier reads: a local query keeps its result until the writers that it may have seen are decided, and runs again after an undo.
A variant exempts scans and debits, and so leaves the bug open for those. The commit "Try local queries that wait for their writers" has the code and the load; the next one removes them.
PostgreSQL on loopback, four cores, the test fixtures' fsync settings, a pool of 20, and 4 s of open-loop load. Global transactions last 50 ms, and every 33rd rolls back. Modes alternate.

| Readers | Runs | Today | All queries wait | Only keyed queries wait |
|---|---|---|---|---|
| 200/s, a row without writers | 3 | p50 1 to 4 ms | 2 to 11 ms | 2 to 8 ms |
| 200/s, a row with 12 writes/s | 3 | 1 ms | 22 to 26 ms | 17 to 29 ms; once, 86% of reads and 85% of writes fail |
| 1,000/s, that row | 3 | 1 ms | Twice, over 85% of both fail | Always, over 80% of both fail |
| 200/s, a row with 400 debits/s | 2 | 1 to 13 ms | 98% of reads and 46% of debits fail | 3 to 23 ms |
| 200/s, an indexed list with 200 writes/s | 2 | 1 ms | 68 to 85 ms | 69 to 100 ms |
| A scan of 1 s | 2 | 1 s | 5 s | 1 s |

Nothing fails in today's runs. The third round hit the time limit of the measurement. The likely cause of the failures is that waiting readers hold every connection,
which the writers need. That stalls a service during a flash sale, against the brief. Buffering each result and releasing its connection might avoid that, and was not built:
it cannot serve an open transaction or a streamed result, and every read would still fail without the coordinator.

**Test.** `ReadKnownIssueTest` is expected to fail.

Closed in release 0.4, except for provisional results: [local queries return only decided rows](../../decisions/reads/decided-reads.md).
