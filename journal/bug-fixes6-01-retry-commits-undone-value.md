# A retry commits the undone value of its first attempt

**Found** by a model, testing the real system (fixes6/01). The retry read another row of the table, and its write passed.

**Cause.** Any query of the table ended the rejection of a stale query.

**Fix.** In a connection or request, a query by primary key does not end it if it only repeats reads of other rows that followed the stale query. Other queries of the table still do, as does any under the thread's rule: a loop that skips a failed item and reads the next one would otherwise fail for 30 s.

**Test.** `EarlierReadTest.retryThatRepeatsOnlyAQueryOfAnotherRowKeepsFailing`
