# A restored group undoes a commit in a database that saw nothing later (open)

Found by a model that tested the fix of raft/03 and K38 on the real system (fixes3/05). It is a regression of dc29a9f.

**Symptom.** After a block-level restore of all nodes, the leader refused one database as ahead of its log. It then undid the committed branch in another, and answered `ROLLED_BACK`.
bee8636 halted, provided that the first database had seen a term above the restored leader's.

**Cause.** A database's term and checkpoint are unsigned, so they stop only their own resource.

**Not fixed, for lack of time; nothing was attempted.** Halting on them would bring back K38: a wrong report would halt an intact group. Pausing the group's other orders has the same flaw, and leaves the wrong answer.
The fix to try stores the signed position beside the checkpoint, which needs new columns, a migration and new protocol fields.

**Test.** `DatabaseBindingTest.restoredLogSendsNoOrderAfterAnotherDatabaseShowsLaterCheckpoint` is expected to fail.
