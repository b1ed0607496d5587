# Orders of try-confirm-cancel never settled with a slow store

**Found by** a model that read the code. A test with delayed queries confirmed it on all databases.

**Symptom.** With 800 ms per query, an order whose callback had succeeded was reported as blocked at every delivery, for the whole minute of the test.

**Cause.** Orders had until 750 ms after the start of their batch, including its first queries. A late order settles only by a repetition, which was just as late.

**Fix.** The timeout is at least three times the duration of those queries, and once more for each unvoted branch of an undo.

**Rejected without a run.** Remembering a late result: it could be reported for a store that has been restored since, and a long backlog would evict it first.

**Cost.** A batch waits longer for slow callbacks. That had no bound until [a later fix](../reads/stalled-query-stops-orders.md).

**Test.** `TccParticipantTest.orderSettlesAlthoughTheQueriesOfItsBatchOutlastTheReportTimeout`.
