# Writers that began after a scan failed the next write

**Found by** a model, testing the real system (fixes20/03).

**Symptom.** A request counted rows, and inserted into another table 500 ms later. It got 40001, or waited, because of writers that the scan cannot have seen.

**Cause.** A read depends on the writers up to the arrival of its validation (V5), which was sent with the write. The periodic background check does not wait, so on a busy table it never succeeds.

**Fix.** `ScanValidator` sends a waiting check about 2 ms after a scan's result and transaction have both ended. The write adopts a VALID answer, and waits up to 1 s for a pending one.
A branch does that only after its own request was stale, so that its waits stay visible to deadlock detection.

**Why no undone value commits.** The application has received every value before the check is sent. A write is visible only after its grant (V2), so each writer that the scan saw holds a matching key
at the arrival, has committed, or is in the undo history after the scan's position. VALID means that all of them committed, and is final. The keys cover any result. A batch is closed before it is sent,
and uses its lowest position. Any other answer, or none, leaves the write's own validation as it was, and so do debit keys. A procedure, which may read after its first result, is left out.

**Rejected, and not built.** An upper position for each read needs a new field in the protocol and the client's API, and the history of grants reaches back only about 200 undos.

**Measured** with the load of [K12](suspected-K12-undone-value-saved.md) on three shared cores: failures of 400 requests, in three alternating runs.

| The write follows after | Before | After | Failed retries, before | After |
|---|---|---|---|---|
| 500 ms | 400, 399, 399 | 112, 86, 88 | 350, 350, 351 | 12, 7, 10 |
| 0 ms | 150, 70, 81 | 305, 89, 85 | 31, 0, 0 | 241, 0, 0 |

So an immediate write gains nothing, and was worse in each run. Its first pair was overloaded, probably by compilation, with a p50 of 196 and 708 ms.
The guess that later writers caused much of its failure rate was wrong: five writers are undecided at any time and every 33rd rolls back, so at least 15% of the scans do return an undone value.
The wrapper cannot see that the write ignores it: `ReadKnownIssueTest.writeThatDoesNotUseAnUndoneScanSucceeds` is expected to fail.

**Cost.** Up to one unlogged request per local scan, and up to 64 more waiters per instance in `resource_lock_waiters`.

**Limits.** Later writers still count if they precede the check, if the result was open, beyond 64 pending checks, or if an earlier writer stays undecided for 1 s of the write. With session state or a suspended transaction, the write does not wait for a pending check.

**Test.** `LaterWriterTest`. Its `writersThatBeginAfterAScanFailNoWrite` waits until the check has arrived. The former expected failure of that name did not; it passed 40 of 40 runs, but races with the check.
`ReadKnownIssueTest.writersBetweenAScanAndItsBackgroundCheckFailNoWrite` is that test with the check withheld, and is expected to fail.
