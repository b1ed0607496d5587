# Another thread saved a rolled-back value

**Found by** a model, reading the documented limits, and then testing the real system.

**Symptom.** After `rollback` returned, a second thread read 70 instead of 100 and stored 65, in autocommit mode.

**Cause.** A read outside a global transaction was validated only by its own local transaction.

**Fix.** Two parts. Matching local queries of the process wait for an undo for up to 1 s after the rollback. And `RecentQueries` keeps each thread's last 32 queries for 30 s, so that an assignment validates the latest read of its row, in any process. A stale read is repeated and compared, because an undo after the read does not prove that the read saw its write. Autocommit queries now record their results, behind soft references. A write can fail needlessly if both a commit and an undo have followed the thread's read.

**Failed attempt.** Validating the queries of open, global, failed and writing transactions too failed unrelated writes in `ReadValidationPropertyTest`. They are left to their own validation, so a value that a thread carries out of one is not covered.

**Second fix.** A connection, and with the starter a servlet request, is one unit of work: each write validates all of its earlier local queries (`ReadScope`). That covers another row, a new read as in JPA's `merge`, any age and count,
and transactions that failed. A thread's reads by primary key no longer expire. `QueryConfirmer` validates in the background, so that only reads that overlapped a rollback are retained; beyond 2,048 keys they merge into their tables, which fails closed.
A scan also hid its earlier runs with other parameters. Cost: one unlogged request per 256 keys of local queries, and writes that wait or fail for a read on which they do not depend.

**Third attempt.** The commit "Try validating the reads of other threads, a request's scans, and debits" has three wider rules and their load; the next one removes them.
PostgreSQL on loopback, four cores, the test fixtures' fsync settings, and 4 s of open-loop load: per second, 100 global transactions of 50 ms, of which every 33rd rolls back,
and 100 requests that read and then write. No request saves what it has read, so each failure is needless. Modes alternate, with three runs each.

| A write also validates | Failures of 400, without and with the rule | p50, without and with | Result |
|---|---|---|---|
| Its request's scans | 0; 65 to 82 | 2 to 4 ms; 56 to 60 ms | **Kept.** A connection already has that rule, and a retry from the query works. [A later fix](fixes20-03-later-writers-fail-scan.md) ignores writers that begin after the scan |
| The debits that its request has read | 0; 62 to 68 | 2 to 3 ms; 56 to 57 ms | Not kept. Unrelated writes would wait for a flash sale's row, against the brief |
| Every thread's latest read of its row | 0 to 2; 12, about one for each rollback | 3 to 9 ms; 3 to 6 ms | Not kept, although `undoneValueThatPassesToAnotherThreadIsNotSaved` passes on all four databases. It fails requests that have read the restored row themselves, and by the code their retries too, for 30 s or until the other thread reads again. It misses another row and another process, and `saveOfUndoneInsertOnAnotherThreadMatchesNoLaterRow` still fails |

**Fourth attempt.** The commit "Try validating uncomparable scans, rolled-back transactions and a thread's other rows" has three more rules; the next one removes them. The load is the same, on three shared cores,
and a failed request is retried once from its query. Without its rule, no request fails. None was kept.

| A write also validates | Request | Failures of 400 | Failed retries |
|---|---|---|---|
| Scans that cannot be compared | Reads 600 values that no writer changes, and inserts | 159, 84, 89 | 63, 0, 0 |
| The same | The same, 500 ms apart | 88, 96, 82 | 0, 11, 5 |
| The reads of a global transaction that rolled back | Reads its own insert, and then its error handler inserts | 400, 400, 400 | 400, 400, 400 |
| All of its thread's queries | Reads and writes a table without global writers, on a pooled thread | 18, 20, 17 | 16, 19, 17 |

Each rule has a test in `ReadKnownIssueTest` that is expected to fail. [A narrower rule](../undo/repeated-write-saves-undone-value.md) for local transactions that failed with 40001 was kept.

**Limit.** On another thread and connection, the save makes the same calls as one of a legitimately computed value. A rule must refuse both, or else the read; see [K16](K16-plain-read-sees-undone-write.md).

**Test.** `EarlierReadTest`, `RequestReadTest`, the seeded `ReadAfterRollbackTest.randomCopiesBesideRollbacksEqualTheOracle`, `ReadAfterRollbackTest.otherThreadCannotSaveUndoneValueInALaterTransaction`, and `undoThatLeavesTheEarlierResultUnchangedFailsNoWrite` against needless failures.

Closed in release 0.4, except for provisional results: [local queries return only decided rows](../../decisions/reads/decided-reads.md).
