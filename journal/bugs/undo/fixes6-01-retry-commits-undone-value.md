# A retry commits the undone value of its first attempt

**Found** by a model, testing the real system (fixes6/01). The retry read another row of the table, and its write passed.

**Cause.** Any query of the table ended the rejection of a stale query.

**Fix.** In a connection or request, a query by primary key does not end it if it only repeats reads of other rows that followed the stale query. Other queries of the table still do, as does any under the thread's rule: a loop that skips a failed item and reads the next one would otherwise fail for 30 s.

**Failed attempt.** A retry that keeps the undone value and reads a new row still commits. One rule closes that on all four databases: only a run of the same query, or of one with all its keys, ends a rejection.
But a loop that reads and saves 100 rows on one connection, and skips a row after 40001, then failed for all 100 after one undone read. That loop and the retry make the same calls:
a read of row 1, a failed write, a read of row 2 and a write. The rule was not kept, and `ReadKnownIssueTest.retryThatReadsANewRowDoesNotSaveUndoneValue` is expected to fail.

Conversely, the wrapper cannot see whether a written constant was computed from an undone value, so it must refuse both: `writeThatDoesNotUseAnUndoneValueSucceeds` is expected to fail too.

**Test.** `EarlierReadTest.retryThatRepeatsOnlyAQueryOfAnotherRowKeepsFailing`
