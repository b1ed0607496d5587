# A stalled disk was reported as healthy

**Found by** a model that tested the real system (raft/04).

**Symptom.** Status and `/ready` permitted a restart that stopped all groups.

**Cause.** They checked only roles, and the sync time grew only when a sync ended.

**Fix.** A write that has waited a second, or a member that receives a snapshot, makes the cluster `degraded`. The sync time includes the write in progress. An idle node writes nothing, so its stall shows with the first request.

**Test.** `ReplicationTest.statusReportsAStalledDisk` covers Raft's status. Only the script covers the command and the probe.
