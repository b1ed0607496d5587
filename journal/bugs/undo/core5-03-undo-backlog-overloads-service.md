# A backlog of undos exhausted the service's heap

**Found by** a model that stalled phase two of one database.

**Symptom.** Each pending undo kept 3.7 KB and sent one request per second. With 256 MiB, 61,000 of them timed out another database's transactions, and ended in `OutOfMemoryError`.

**Cause.** `PendingUndo` polled until the undo was applied, and kept its whole context, even if no thread could wait for it.

**Fix.** It keeps only the id and the locks, and stops polling after 1 s unless a thread that initiated the rollback is alive. Beyond 10,000 polled undos in a database, the later ones of a thread that has 16 are merged
into one that polls one id at a time, and takes 8 bytes per id. The newest are merged, so that an old parked undo keeps its exact keys.

**Rejected.** Forgetting undos would let a thread read what it has rolled back. Refusing the thread's new branches would stop a service long before the coordinator's limit. Polling only on demand
fails a query under a fixed snapshot long after the undo.

**First attempt.** It merged after 16 undos of a thread, whatever the total. A model showed that 17 parked undos then kept that thread from reading restored rows, and soon any table (fixes15/03).

**Cost.** A merged undo with over 1,000 locks and marks matches all of that thread's queries in that database, until its last undo is applied. That includes one that is parked during such a backlog
(`PendingUndosTest.parkedUndoDoesNotKeepTheLocksOfMergedOnes`, expected to fail): exact keys for every undo would make the state unbounded again.

**Tests.** `ReadAfterRollbackTest.undosOfLiveThreadsOnlyArePolledEachByItself`, `PendingUndosTest`
