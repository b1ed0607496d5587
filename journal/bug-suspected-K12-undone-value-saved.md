# Another thread saved a rolled-back value

**Found by** a model, reading the documented limits, and then testing the real system.

**Symptom.** After `rollback` returned, a second thread read 70 instead of 100 and stored 65, in autocommit mode.

**Cause.** A read outside a global transaction was validated only by its own local transaction.

**Fix.** Two parts. Matching local queries of the process wait for an undo for up to 1 s after the rollback. And `RecentQueries` keeps each thread's last 32 queries for 30 s, so that an assignment validates the latest read of its row, in any process. A stale read is repeated and compared, because an undo after the read does not prove that the read saw its write. Autocommit queries now record their results, behind soft references. A write can fail needlessly if both a commit and an undo have followed the thread's read.

**Failed attempt.** Validating the queries of open, global, failed and writing transactions too failed unrelated writes in `ReadValidationPropertyTest`. They are left to their own validation, so a value that a thread carries out of one is not covered.

**Limit.** A value read before the rollback still survives if it passes to another thread or row, is older than those bounds, or is saved after a new read of the row, as JPA's `merge` does. The wrapper sees the same calls from a program that has computed that value legitimately, so only blocking every local read on the coordinator could exclude it. A version column covers the row's own update.

**Test.** `ReadAfterRollbackTest.otherThreadCannotSaveUndoneValueInALaterTransaction`, and `undoThatLeavesTheEarlierResultUnchangedFailsNoWrite` against needless failures.
