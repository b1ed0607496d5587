# Testing the shorter protocol and the deferred begin

This covers R1, R8, R14, R15 and M3 to M5. All nodes and services were processes with TLS, on PostgreSQL and MySQL. The machine had a load average of 50 to 130 on
32 cores, so only counts are given. No run had a wrong outcome or a partly applied transaction.

## Promises and their checks

| Promise | Check of the record |
|---|---|
| 1. One outcome | Every reply equals the queried outcome. The final rows equal the committed effects. Each checkout is in all three databases or in none |
| 2. A majority saves every decision | The same, after kills of all nodes and an empty disk. No commit succeeds in a minority |
| 3. Timeouts roll back | Nothing commits whose commit request or last call followed its timeout |
| 4. Locks exclude | No local commit falls into another transaction's lock interval |
| 5. A replaced leader's commands are refused | The stored term never decreases. A stale batch is not visible from outside, so the simulator checks the rest |
| 6. Begins, and the minority | Retried begins take at most 2 s. A minority begins nothing, and refuses within 1 s |
| 7. Phase two is never lost | No undo record remains. Each action is confirmed or cancelled |
| 8. No write is based on an undone write | Each read names its writer |
| Calls | A repeated, lost or stripped call applies once or rolls back |

## Recorded histories

The recorder of release 0.3 ran in strict mode, with 70% deferred begins. In a third of the transactions, or 90% in the last run, the initiator wrote the same rows first and last.

| Seed | Faults | Transactions | Result |
|---|---|---|---|
| 20271 | Kills, pauses and isolation of nodes, services and a database; lost database replies | 2,788 | No violation |
| 20272 | A minority; a kill of all nodes; lost and late coordinator messages; resets; kills and pauses of initiators | 2,469 | 43 begins took up to 2.7 s after the restart of all nodes, with the cores 2 to 4% idle. No other violation |
| 20276 | A minority; moving partitions; an empty disk; lost and late messages of both kinds | 1,874 | No violation |

The time bound excludes saturated cores, and was not measured again on idle ones. Minorities refused within 762 ms. The self-test reported every corruption in each run.

**The recorder first missed a mutation.** Without the covered branch's lock of the earlier record, two runs passed. That defect needs an undo that is complete before
the last branch starts, and an initiator that does not know of the rollback. Seed 20276 therefore has a callee that fails after its response, and a pause of up to 500 ms before the last branch.
With that workload the mutation gave 22 violations in 20 s.

## The checkout example

Each checkout had its own customer and one product of its own, and a seventh were declined. A proxy repeated 1,272 calls, in series or concurrently, and delayed 290 until about their
deadline. It also lost requests and responses, removed receipts, and delayed responses beyond the 250 ms for which a vote is held. Each audit failed after a deliberate change of two rows.

| Run | Checkouts | Committed | Rollbacks of undisturbed checkouts, apart from an outage of all nodes |
|---|---|---|---|
| Upgrade from 0.3, mixed services, the switch, then a kill of all nodes; 4 groups | 1,849 | 1,250 | 63 in services of 0.3 while other JVMs started, mostly refusals of the pool or a lock queue; 2 refusals of a lock queue during the switch |
| The same with 1 group and reservable stock | 1,129 | 770 | None |
| 12 kills and pauses of nodes and services; 4 groups | 2,454 | 1,328 | 16 during the warm-up, and 21 later, mostly refusals of a lock queue |
| The same with 6 groups | 1,394 | 840 | None |
| Each node killed and paused; reservable stock | 2,206 | 1,175 | 154 in the first 25 s of cold JVMs, at a load average over 100. None during the six faults |

In the first and third run, the proxy also delayed checkouts that held the busiest products, which filled those queues. In the other runs, disturbed checkouts bought only their own product.

## Find

`commitAsync` of a transaction without an id waited for its begin in a dependent future. Cancelling that future dropped the commit request, and `close` then did nothing, so the transaction
stayed open until its timeout. A closing client did not wait for it either. Such a transaction has no prepared branch, so no data was at risk.
Both properties had tests for a commit that followed an acquire, which were deleted with that mechanism. `DeferredBeginTest` now has both, and they failed before the fix.

## Seen and not changed

- A restarting service twice failed in the `INSERT` of its schema script, which timed out waiting for writers. The probable cause is that some transactions lasted 5 s, and the migration guard locks for at most 4 s at a time. The next starts succeeded.
- A checkout that had timed out found its own order undone, and the example answered 500 for a `NullPointerException`. It rolled back.
- One lock check failed with `WRONG_DATABASE` in the run that killed a database.
- Three barriers remained after kills of services, as documented for branches that never vote.

Not tested: MariaDB, PgBouncer, gRPC, loss of unsynced writes, five replicas, forced recovery, and rates at which batching starts.
