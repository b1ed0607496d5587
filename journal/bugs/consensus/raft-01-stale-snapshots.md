# An idle node could not restart

**Found by** a model that tested the real system (raft/01).

**Symptom.** Every start ended with `OutOfMemoryError` after eight groups had each held two million locks in turn.

**Cause.** A snapshot stayed at its group's peak size, and a start loads all groups at once.

**Fix.** `Applier` saves a snapshot when the state has fallen well below its peak since the last one. Comparing only with the snapshot's own size would miss a peak that is replayed from the log. A draining backlog now writes snapshots of about twice its size in total.

**Test.** `ReplicationTest.snapshotFollowsAShrinkingStateWithoutFurtherEntries`.
