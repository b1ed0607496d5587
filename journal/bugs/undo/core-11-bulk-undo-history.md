# Bulk undos stalled their group

**Found by** a model that read the code and tested the real system (core/11).

**Symptom.** Sixteen undos of 100,000 keys delayed unrelated transactions by 5 s on a busy machine.

**Cause.** One entry copied 1.6 million keys into `UndoHistory`, and then evicted nearly all.

**Fix.** Once an entry has recorded more keys than the history holds, the floor rises to that entry, as eviction would have done.

**Test.** `LockTableTest.entryWithBulkUndosRaisesFloorInsteadOfRecordingEveryKey`.
