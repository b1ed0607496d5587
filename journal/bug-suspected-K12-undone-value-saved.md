# Another thread saved a rolled-back value

**Found by** a model, reading the documented limits, and then testing the real system.

**Symptom.** After `rollback` returned, a second thread read 70 instead of 100 and stored 65, in autocommit mode.

**Cause.** A read outside a global transaction was validated only by its own local transaction.

**Fix.** Two parts. Matching local queries of the process wait for an undo for up to 1 s after the rollback. And `RecentQueries` keeps each thread's last 32 queries for 30 s, so that an assignment validates the latest read of its row, in any process. A stale read is repeated and compared, because an undo after the read does not prove that the read saw its write. Autocommit queries now record their results, behind soft references. A write can fail needlessly if both a commit and an undo have followed the thread's read.

**Failed attempt.** Validating the queries of open, global, failed and writing transactions too failed unrelated writes in `ReadValidationPropertyTest`. They are left to their own validation, so a value that a thread carries out of one is not covered.

**Second fix.** A connection, and with the starter a servlet request, is one unit of work: each write validates all of its earlier local queries (`ReadScope`). That covers another row, a new read as in JPA's `merge`, any age and count,
and transactions that failed. A thread's reads by primary key no longer expire. `QueryConfirmer` validates in the background, so that only reads that overlapped a rollback are retained; beyond 2,048 keys they merge into their tables, which fails closed.
A scan also hid its earlier runs with other parameters. Cost: one unlogged request per 256 keys of local queries, and writes that wait or fail for a read on which they do not depend.

**Left out by reasoning, not measured.** Debits, uncomparable scans and a request's scans would fail nearly every attempt on a busy table. A rolled-back global transaction has usually read its own writes, so validating those would fail every error handler.
A pooled thread's other rows belong to other requests.

**Limit.** On another thread and connection, the save makes the same calls as one of a legitimately computed value. Only the read can be refused; see [K16](bug-K16-plain-read-sees-undone-write.md).

**Test.** `EarlierReadTest`, `RequestReadTest`, the seeded `ReadAfterRollbackTest.randomCopiesBesideRollbacksEqualTheOracle`, `ReadAfterRollbackTest.otherThreadCannotSaveUndoneValueInALaterTransaction`, and `undoThatLeavesTheEarlierResultUnchangedFailsNoWrite` against needless failures.
