# One stalled query and a blocked callback stopped a store's orders

**Found by** a model that read [the fix for slow stores](../actions/slow-store-never-settles.md). A test with a mock store confirmed it.

**Symptom.** After one query of 200 ms, a batch with a blocked order and an undo of 1,000 unvoted branches was not reported within the test's minute; its timeout was 200 s. After a stall of a minute it would be 17 hours.
An instance runs one batch at a time, so with one instance no order settled meanwhile.

**Cause.** The timeout of all orders was the duration of the batch's first queries, times the queries of its largest order.

**Fix.** Each order has its own timeout. The time per query is the smaller of the last two batches' durations, and at most 5 s.
A blocked order thus delays one batch by at most 10 s, and 5 s more for each of its own unvoted branches, and only after two such slow batches in a row.

**Rejected without a run.** A fixed limit for the batch: an undo with many unvoted branches in a distant store would again never settle.

**Cost.** When a store becomes slow, its orders need one more delivery. They do not settle while each query takes over 5 to 10 s.

**Test.** `PhaseTwoWorkersTest`.
