# A full log never drained

**Found by** a model that tested the real system (raft/09).

**Symptom.** With `max_log_bytes` = 8 MiB and a slow disk under bulk load, nothing committed again, and each node rewrote its log without end.

**Cause.** Uncommitted entries alone exceeded the limit. Each checkpoint copied them, and a follower with a full log acknowledges nothing. Also, only a batch seals a segment, and a full log prevented batches.

**Fix.** Twice the bytes of each group's last copy count in addition to the target and the limit, and a full log submits an empty batch to seal an overfull segment. Acknowledging despite a full log was rejected: it removes the bound for a follower with slow snapshots, and leaves the rewriting while no majority exists. The cost is disk space, normally at most twice `max_unapplied_bytes` per group. The script now recovers within 15 s and writes 160 MiB per node.

**Test.** `GroupStorageTest.uncommittedEntriesBeyondTheLimit*` and `oversizedSegmentIsSealed*`.
